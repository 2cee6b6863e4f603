# The console showed an excluded node as failed

**Found by** an independent tester of the console.

**How it showed.** A slow or excluded node was only `live` or `failed`.

**Cause.** The page ignored the node's `problem`.

**Fix.** It shows `slow` or `excluded`, and the problem.

**Test.** `ConsoleEndToEndTest.excludedNodeShowsItsProblem`, with an edited reply.

**Cost.** None.
