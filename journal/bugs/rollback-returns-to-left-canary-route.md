# A rollback returned an inactive manifest to a route that it had left

**Found by** an independent tester of rollouts.

**Symptom.** After promotions to 2, 3 and 2, two rollbacks gave 3 and then 2, instead of 3 and 1.

**Cause.** Only active routes were marked as abandoned.

**Fix.** From cluster version 3 on, a rollback also marks the inactive routes that it leaves, and a later plain rollback skips them. `--to` and `--epoch` restore what they name, as before.

**Test.** `RolloutTest.secondRollbackDoesNotReturnAnInactiveManifestToTheRouteThatItLeft`.

**Cost.** One optional field in each step of a route history.
