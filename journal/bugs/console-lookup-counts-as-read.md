# A lookup in the console blocks `deployment delete`

**Found by** an independent tester of the console.

**Symptom.** For a minute after a lookup, `deployment delete` is refused because the deployment was read. Both remedies of the message work: waiting, and `--force`.

**Cause.** A lookup is an ordinary read under the deployment's manifest, which is what lets it show what a model gets. Store nodes record the last read per route, and cannot tell who caused it.

**Fix.** The console sets `diagnostic`, which becomes a flag of the read frame, and stores do not record such a read. Using `explain` for this was rejected, as a model may set that and would lose its protection.

**Test.** `ConsoleEndToEndTest.lookupDoesNotBlockTheDeletionOfItsDeployment`.

**Cost.** Stores of 0.2.0 ignore the flag. A gateway of 0.2.0 refuses the field, so a lookup can fail while a load balancer mixes both releases.
