# Bug: reshard-loses-push-progress

**Found by** an independent tester of resharding. Another found that `gc` then retires a generation that was just written (`gc-retires-source-written-before-reshard`).

**Symptom.** The pushes of the last 2 s before a reshard never counted as progress, which gave false gaps.

**Cause.** A reshard copies rows, but not the times of pushes and direct writes. The old shards were removed within milliseconds of the switch, before the next poll.

**Fix.** The switch waits until a survey of the sealed shards is committed. If that fails, the seal times out as it does for any other cause.

**Test.** `ReshardProgressTest`.

**Cost.** A reshard's writes wait for one more survey and commit.
