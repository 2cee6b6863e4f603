# One `genlock get --explain` rolls back a healthy model

**Found by** an independent test of the fixes for 0.4.1.

**How it showed.** An operator explained one absent key during the watch of a quiet deployment, which was rolled back.

**Cause.** Only the console marked its reads as diagnostic.

**Fix.** `--explain` does so too. A plain `genlock get` still reads as a model would, and `explain` in the API does not imply it, because a model may set that.

**Test.** `RolloutEndToEndTest.explainedReadDoesNotCountAsUseOfTheDeployment`.

**Cost.** None. The command line of 0.4.0 still counts.
