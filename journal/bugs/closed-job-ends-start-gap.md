# An unrelated closed session ended the gap of a late start

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** A Kafka node's late start is a gap. Another session then checkpoints one position and closes. The promotion passed with 40 of 40 keys outdated.

**Cause.** Every ended input counted as a predecessor of the late one.

**Fix.** An earlier input is a predecessor only once it is closed with token 0 after the late input has begun. That is the operator's statement that one replaces the other, and the refusal asks for it. A session's own close ends no gap, nor does its eviction. An input without a stated start covers only the time [from its first checkpoint](unstated-start-is-trusted.md).

**Earlier attempt.** Requiring only that the session began first left the bug for a job that ran before the node.

**Limit.** A session that was evicted before the gap existed covers its period as pushes do. A close with token 0 for another reason counts as the statement too.

**Test.** `StreamStartContinuityTest.unrelatedSessionBeforeALateStartEndsNoGapWhenItIsClosed` and `UnknownStartContinuityTest.earlierSessionEndsALateStartOnlyByALaterCloseWithTokenZero`. The oracle runs unrelated jobs.

**Cost.** A session that was closed before its successor started late must be closed again, with token 0.
