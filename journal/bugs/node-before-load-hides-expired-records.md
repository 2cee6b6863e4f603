# A stream that starts between an export and its load hides expired records

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** Records that expired between the export and the node's start are no gap if the initial load follows that start.

**Cause.** A load that is not current covers nothing, so no interval precedes the stream's first.

**Fix.** Each input's start is [compared with the date of the loaded rows](first-stream-starts-after-snapshot.md), in either order.

**Test.** `ContinuityTest.initialSnapshotFromBeforeTheLateStartOfAStreamLeavesAGap`.

**Cost.** If a generation's first load is an old file, and its stream started later at a position above 0, that is a gap.
