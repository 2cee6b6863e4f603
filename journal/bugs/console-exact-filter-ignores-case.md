# The console's exact filter ignored case

**Found by** an independent tester of the console.

**How it showed.** `demand@1` also matched `Demand@1`, which is another view.

**Cause.** All words were compared in lower case.

**Fix.** A generation is compared as typed.

**Test.** `ConsoleEndToEndTest.exactFilterKeepsItsCase`.

**Cost.** None.
