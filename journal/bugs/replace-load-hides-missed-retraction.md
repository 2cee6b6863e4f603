# A replace load hid missed retractions and late events

**Found by** an independent test of aggregates.

**Symptom.** A promotion passed and served a count of 7 instead of 5.

**Cause.** The target counted as later for every event before its as-of time.

**Fix.** Events are compared by presence. A snapshot supersedes the other generation only if that has had no write since its as-of time.

**Test.** `EventGateOracleTest` and `MissedKeyRuleTest.lateEventAndRetractionAreMissedWhateverTheTargetsSnapshot`.

**Cost.** An export that differs from a generation that is still written needs a declaration.
