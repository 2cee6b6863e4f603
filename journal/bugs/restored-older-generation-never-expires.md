# After a restore, an older generation expired no row

**Found by** an independent test of restores. It follows from the fix of [outdated-retention-drops-rows](known-outdated-retention-drops-rows.md).

**Symptom.** The current definitions had been applied, but a generation that they feed still expired no row, and `status` asked for that apply.

**Cause.** An apply resumed the expiry of only the generation that it defines.

**Fix.** The [last step of a restore](repeated-apply-expires-restored-rows.md) resumes all generations of its source, whichever of them it names. A first attempt only made the warning name `source declare-complete`.

**Test.** `RestoredCatalogTest.generationsOfTheBackupKeepTheirDifferentRetentions`, and `olderGenerationResumesItsExpiryUnderTheLongerRetention`.
