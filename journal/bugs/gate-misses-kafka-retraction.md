# The gate missed retractions and late events from Kafka

**Found by** an independent test of aggregates.

**Symptom.** A promotion passed and served a count of 7 instead of 5.

**Cause.** Changes before the target's baseline were exempt by their created time, which Kafka rows lack.

**Fix.** No baseline exempts an event. A declaration covers a record by its timestamp, or by the offsets that the other generation had saved at that time. See [the decision](../gate-evidence.md).

**Test.** `EventGateOracleTest` and `MissedKeyRuleTest`.

**Cost.** An export that differs from the old generation needs a declaration. New fields in the progress and in the comparison request.
