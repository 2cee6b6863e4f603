# Restored rows expired by the backup's outdated retention before the next apply

**Found by** an independent test of restores.

**Symptom.** A retention of 60 s had been lengthened after the backup. The restore said nothing, and the rows expired before the operator's apply.

**Cause.** Only the operator knows the last retention, but expiry ran from the restore on.

**Fix.** A restore pauses the expiry of each source at the backup's time (`SourceGeneration.expiryPausedAtMicros`). A `declare-complete` or replace load of that source, `--retention`, `--no-gap` or a salvage confirms the retention. Until then `status` names the source.
A restore still requires `--retention` if a row expires within 10 minutes, because such a source would grow from the start.

**Earlier fix.** It only printed when the first row would expire. An operator who missed that time lost the rows.

**Rejected.** Requiring `--retention` for every source refuses the documented command. Ending the pause after a day only moves the deadline.

**Test.** `RestoredCatalogTest.restoredRowsWaitForTheApplyOfALongerRetention` and `expiryResumesOnceTheRetentionIsConfirmed`; `RestoreOptionsEndToEndTest.imminentExpiryMustBeConfirmedAndALaterOneIsNamed`.

**Cost.** A new optional field of the image. Rows outlive their retention until the confirmation.
