# After a restore, `status` named no remedy for an older generation's paused expiry

**Found by** an independent test of restores. It follows from the fix of [outdated-retention-drops-rows](known-outdated-retention-drops-rows.md).

**Symptom.** The current definitions had been applied, but a generation that they feed still expired no row, and `status` asked for that apply.

**Cause.** An apply states the retention of one generation only.

**Change.** The warning and the manual now name `source declare-complete`. The pause stays, because nothing else shows that the older generation's retention is the backup's.
`plan` still prints "unchanged" for a source whose apply resumes its expiry.

**Test.** `RestoredCatalogTest.expiryResumesOnceTheRetentionIsConfirmed` covers the declaration.
