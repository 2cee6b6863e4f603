# The gate differs from the oracle of stream starts (open)

**Found by** a run of the oracle with 100,000 seeds at 82029d08.

**Symptom.** Seed 15549 of `StreamStartHistory` fails: after a data rollback and a stated start, a gap between two earlier loads stays. That test ends at its first failure, so other seeds may fail too. The oracle's four other tests passed.

**Cause.** Unknown.

**Fix.** None was attempted, for lack of time.

**Test.** `ContinuityOracleTest.gateMatchesTheRecordsOfAKnownFailingSeed` is expected to fail.

**Cost.** None.
