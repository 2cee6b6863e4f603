# A stream that starts between an export and its load hides expired records (open)

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** Records that expired between the export and the node's start are no gap if the initial load follows that start.

**Cause.** A load that is not current covers nothing, so no interval precedes the stream's first.

**Fix.** None, for lack of time.

**Test.** `ContinuityTest.initialSnapshotFromBeforeTheLateStartOfAStreamLeavesAGap`, expected to fail.
