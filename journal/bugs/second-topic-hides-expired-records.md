# The first topic hides the second one's expired records

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** Records that expired between a load and the first start are a gap only for the topic whose node starts first.

**Cause.** Its interval joins the load's, and the covered time is a union over all inputs.

**Fix.** Each input's start is [compared with the date of the loaded rows](first-stream-starts-after-snapshot.md). An input that is still read does not count for another.

**Test.** `InputContinuityTest.secondTopicThatStartsLateLeavesAGapSinceTheLoad` and `lateStartIsNoGapOnceTheInputThatItReplacesIsClosed`.

**Cost.** A topic that replaces another cannot be told from a second one while both are read. Its late start is a gap until the old session is closed.
