# A lookup in the console blocks `deployment delete` (open)

**Found by** an independent tester of the console.

**Symptom.** For a minute after a lookup, `deployment delete` is refused because the deployment was read. Both remedies of the message work: waiting, and `--force`.

**Cause.** A lookup is an ordinary read under the deployment's manifest, which is what lets it show what a model gets. Store nodes record the last read per route, and cannot tell who caused it.

**Fix.** None was attempted. It needs a flag in the read frame, whose reads would then escape the check that keeps a deployment in use from being deleted.

**Test.** `ConsoleEndToEndTest.lookupDoesNotBlockTheDeletionOfItsDeployment` is expected to fail.

**Cost.** None.
