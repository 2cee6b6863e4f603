# A promotion passes onto a generation that lacks a key (open)

**Found by** simulator seed 150009215 at 6aa613dc, one of at least 13,000.

**Symptom.** The checker reports that `sim_risk@1` was promoted while it lacked a key of a newer source generation.

**Cause.** Unknown. An error of the checker is not ruled out.

**Fix.** None was attempted, for lack of time.

**Test.** `SimulationTest.promotionIsRefusedWhileTheGenerationLacksAKey` is expected to fail.

**Cost.** None.
