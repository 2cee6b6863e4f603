# A killed history node left rows in its temporary directory

**Found by** an independent test of the history.

**Symptom.** After a SIGKILL during an upload, `genlock-s3-*/upload` still held a key that was later purged.

**Cause.** Every upload was staged in a local file, also if its content was in memory.

**Fix.** `writeBytes` and `createBytes` upload from memory, and the history uses only those.

**Test.** `DataLocationTest.bytesReachS3WithoutALocalCopy`.

**Cost.** None. Files that earlier releases left in `java.io.tmpdir` must be deleted by hand.
