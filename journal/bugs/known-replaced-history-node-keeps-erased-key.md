# A replaced history node wrote an erased key to a file

**Found by** an independent test of erasures.

**Symptom.** A node that was paused, replaced and resumed wrote its buffer after the erasure was `PURGED`. If it was then killed, the file stayed for about 4 minutes.

**Cause.** It learned of its successor only when it published the index, after the files.

**Fix.** It lists the indexes before it writes files. What remains is a pause between that listing and the write, followed by a crash. No write to S3 can be made conditional on another object, so that cannot be closed there.

**Test.** `HistoryWriterTest.aFencedWriterDoesNotWriteItsBuffer`.

**Cost.** One more listing for each flush.
