# A stream does not end a gap between two earlier loads (open)

**Found by** the oracle of [the check of late starts](bug-first-stream-starts-after-snapshot.md), which accepts the refusal.

**Symptom.** Two loads are more than `max_lag` apart, and the first stream then delivers every record since the first. After a data rollback to the first load, the period between them is a gap.

**Cause.** A new input counts as progress only from the last covered period on.

**Why it is open.** Position 0 does not show that the topic existed then, and an old first watermark does not show that it carried all updates of the loads. Either rule would turn a refusal that a replace load ends into a possible wrong answer, so neither was built.

**Test.** `StreamStartContinuityTest.streamThatReplaysThePeriodBetweenTwoLoadsEndsItsGap`, expected to fail. The test after it has the refusal that a fix must keep.
