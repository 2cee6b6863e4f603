# The first topic hides the second one's expired records (open)

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** Records that expired between a load and the first start are a gap only for the topic whose node starts first.

**Cause.** Its interval joins the load's, and the covered time is a union over all inputs.

**Fix.** None, for lack of time.

**Test.** `InputContinuityTest.secondTopicThatStartsLateLeavesAGapSinceTheLoad`, expected to fail.
