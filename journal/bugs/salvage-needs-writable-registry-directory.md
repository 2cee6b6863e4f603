# `salvage` failed on a read-only registry directory

**Found by** an independent tester of the operator's tools.

**Cause.** To read the committed index, the command opened the file `bounds` for writing.

**Fix.** `LogBounds.readPositions` needs no write access. Store directories must still be writable, because they are locked and repaired as at a start. The manual and the refusal say so.

**Test.** `SalvageEndToEndTest.registryDirectoryMayBeReadOnly`, which uses permissions instead of a mount.

**Cost.** None.
