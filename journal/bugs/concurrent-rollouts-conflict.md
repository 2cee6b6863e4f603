# Independent rollouts of one deployment refuse each other

**Found by** an independent test of the fixes for 0.4.1.

**How it showed.** Of concurrent promotions of two views and an admission, two thirds failed with `CONFLICT`.

**Cause.** The fix of `waiting-promotion-undoes-rollback` required an unchanged route history for every rollout.

**Fix.** Only a rollback does. A promotion is refused after a rollback, or a change of what it promotes. An admission is refused only after a revocation of its manifest or a deletion.

**Test.** `CoordinatorTest.promotionOfAViewIsRefusedOnlyIfThatViewWasPromotedMeanwhile`.

**Cost.** None.
