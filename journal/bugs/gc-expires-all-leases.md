# `gc` blocked the registry until all leases expired

**Found by** an independent tester of large catalogs.

**Symptom.** With 60,000 routes, `gc` took 4 to 6 s, and reads failed with `LEASE_EXPIRED`.

**Cause.** The state machine built a string and a set entry for every view of every route, and the reply was completed on the same loop.

**Fix.** Each manifest's generations are resolved once, and a generation keeps five reasons and a count. The sizes are added in the background. `stop` and `retire` select one view, and the comparisons of a deployment's routes in the registry and the stores are linear. The replies are unchanged, so no cluster version is involved.

**Test.** `RolloutTest.pinsDoNotHoldAReasonForEveryRoute`.

**Cost.** None.
