# One damaged history file blocked every erasure

**Found by** an independent test of the history.

**Symptom.** After one flipped bit, `erase --wait` never ended, and the key stayed in the intact files. Merges and deletions stopped too.

**Cause.** The purge ended at its first failed read and started again from the first table. The other two steps followed it in the same task.

**Fix.** Each file is a job of its own, and each step runs whether or not the others fail. A purge drops a file that is missing, or that two reads find damaged: the index keeps only its period, so a copy that is put back is not read.
Readers treat a dropped or missing file as a gap. A key is known again from its next write after that file, and all keys from the scan that the node then starts.
A merge only leaves a damaged file out and reports it, because the operator may have a copy. Other read errors may be transient, so they delay the purge.

**Test.** `FileMaintainerTest`, and `HistoryWriterTest.everyFlippedByteAndTruncationIsHarmlessOrNamesItsFile`.

**Cost.** An erasure gives up the other keys of a damaged file. A missing file is now a gap with a warning, and no longer an error.
