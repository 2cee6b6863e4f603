# A refused `rows` call of a replace load kept most of its rows

**Found by** an independent test of the HTTP API.

**Symptom.** A call with one row after the as-of time returned 400, and the seal then served 40 of its other 50 rows. Its dry run passed.

**Cause.** Only the row's primary checked the as-of time.

**Fix.** `SourceWriter.writeSnapshotRows` checks every row first, also in a dry run, and names it.

**Test.** `DataVersionEndToEndTest.refusedHttpCallOfAReplaceLoadSavesNoRow`.

**Cost.** The encoding that [writes-hide-loaded-values](writes-hide-loaded-values.md) needs too.
