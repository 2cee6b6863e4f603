# A deposed primary acknowledged writes from its outdated tables

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** A primary was cut off, and its successor saved a correction of a future-dated row. The old primary then acknowledged a new row as
superseded by the corrected one, and the row was never served.

**Cause.** An entry without content counted as committed at once. That assumed that a row which supersedes a write does so for ever, which corrections
and erasures make false.

**Fix.** An entry that ends a write is replicated even if it is empty (`EntryProducer.needsCommit`). Every acknowledgement now follows a commit that
began after the write arrived.

**Test.** `IsolatedPrimaryTest`. `EntryProducerTest.supersededRowAddsNothingAndIsNoProgress` expected no entry, and now expects an empty one.

**Cost.** A pure replay costs a commit with a 58-byte entry, and waits while its shard cannot commit. The log format is unchanged.

**Rejected.** Checking the reader lease after the comparison: it would make writes depend on clock rates.
