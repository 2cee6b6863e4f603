# A replaced history node wrote an erased key to a file

**Found by** an independent test of erasures.

**Symptom.** A node that was paused, replaced and resumed wrote its buffer after the erasure was `PURGED`. If it was then killed, the file stayed for about 4 minutes.

**Cause.** It learned of its successor only when it published the index, after the files.

**Fix.** It creates an empty file, lists the indexes, and only then fills the file. A successor's purge deletes the empty file, so a late write fails or goes to a deleted file. Merges and the rewrites of a purge had no check at all, and now take the same path.

**Open in S3,** for a pause between the listing and the write, followed by a crash. The same reservation was built there, as an empty object and a put with `If-Match`. MinIO of January 2025 accepted that put for a deleted object, so it could not be tested, and it doubles the puts of each flush. It was taken out.

**Considered for the rest, and not built.**

| Option | Why not |
|---|---|
| A successor renames its predecessor's directory | Only on a local disk, and an open file is written all the same. |
| Each index reserves the next file names, and a successor fills them with empty files | It works with the exclusive writes of S3, but the empty files must stay for good, every merge must be reserved first, and a local write goes through a temporary file that holds the key too. |
| `PURGED` waits until the predecessor is known to have ended | Every crash of a history node would then need an operator before the next erasure. |

No index lists the file, so no query returns the key meanwhile.

**Test.** `HistoryWriterTest.aFencedWriterDoesNotWriteItsBuffer` and the three tests after it, of which the one for S3 is expected to fail.

**Cost.** One more listing for each flush, merge and rewrite.
