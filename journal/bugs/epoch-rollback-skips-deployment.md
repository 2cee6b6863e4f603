# `rollback --epoch` skipped a deployment

**Found by** an independent tester of rollouts.

**Symptom.** It succeeded, and left out a deployment that had had 32 promotions since.

**Cause.** The deployments were found by the steps that their histories still held.

**Fix.** From cluster version 3 on it is refused while any history starts after that epoch. The refusal lists the known deployments, and naming them works.

**Test.** `RolloutTest.rollbackOfAnEpochIsRefusedIfADeploymentHasForgottenIt`.

**Cost.** The refusal also comes if the deployment with 32 later promotions was not part of that one.
