# One push turned off the check for compacted deletes

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** After a load and one later push, a first stream reported no gap for a compacted delete.

**Cause.** [The fix for merge loads](compacted-delete-after-merge-is-no-gap.md) dated all stored rows by the last push.

**Fix.** A push dates them only in a source that was never loaded. A source that was loaded long ago and pushed since needs a replace load when it moves to a compacted topic.

**Test.** `InputContinuityTest.pushDoesNotAdvanceTheDateOfLoadedRows`.
