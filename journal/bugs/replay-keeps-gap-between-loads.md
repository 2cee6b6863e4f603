# A stream did not end a gap between two earlier snapshots

**Found by** the oracle of [the check of late starts](first-stream-starts-after-snapshot.md), which accepts the refusal.

**Symptom.** Two loads are more than `max_lag` apart, and the first stream then delivers every record since the first. After a data rollback to the first load, the period between them is a gap.

**Cause.** A new input counted as progress only from the last covered period on.

**Fix.** If all loads were replace loads, the first stream counts from its first watermark. After the data rollback, the gate so trusts it no more than if the second load had never run. A late start is judged against the served load as before.

**Limit.** A gap between merge loads stays, because they may have another producer.

**Test.** `StreamStartContinuityTest.streamThatReplaysThePeriodBetweenTwoLoadsEndsItsGap`. The two tests after it have the refusals that stay. The oracle no longer accepts this one.
