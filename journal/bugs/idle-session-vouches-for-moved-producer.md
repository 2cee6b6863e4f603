# Bug: idle-session-vouches-for-moved-producer

**Found by** an independent tester of the rollback gate.

**Symptom.** A pushing producer left for a generation with other entities. One push ended the lag without a gap, because an unrelated session had a position.

**Cause.** Any open session with positions counted as proof of a replay.

**Fix.** Positions count only if every streamed row since the last snapshot came from partitions that are still read.

**Test.** `ProducerMoveContinuityTest.unrelatedSessionWithPositionsDoesNotProveThatPushesWereReplayed`.

**Cost.** From cluster version 3 on, such a lag becomes a gap in a streamed source that has had even one push since its last snapshot.
