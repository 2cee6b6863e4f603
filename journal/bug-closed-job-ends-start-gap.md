# An unrelated closed session ends the gap of a late start (partly open)

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** A Kafka node's late start is a gap. Another session then checkpoints one position and closes. The promotion passed with 40 of 40 keys outdated.

**Cause.** Every ended input counted as a predecessor of the late one.

**Fix.** It must have begun before the late input. Its eviction ends no gap of an earlier input either.

**Still open.** An unrelated session whose first watermark precedes that of the late input still ends the gap when it is closed. Its requests can equal those of a stream that the topic replaces, so the registry cannot tell them apart without a statement of which input a writer continues.

**Rejected.** Accepting only the first stream as a predecessor would, by the code, refuse the replacement of the second of two topics.

**Test.** `StreamStartContinuityTest.laterSessionEndsNoStartGapWhenItIsClosedOrEvicted`. `unrelatedSessionBeforeALateStartEndsNoGapWhenItIsClosed` is expected to fail.
