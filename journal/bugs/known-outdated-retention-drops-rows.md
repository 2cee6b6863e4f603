# Restored rows expired by the backup's outdated retention before the next apply

**Found by** an independent test of restores.

**Symptom.** A retention of 60 s had been lengthened after the backup. The restore said nothing, and the rows expired before the operator's apply.

**Cause.** The restore refused only if a row had expired by its end.

**Fix.** Only the operator knows the last retention. The restore now requires `--retention` if a row expires within 10 minutes, and otherwise prints when the first will. Requiring it for every retention would refuse the documented command for sources that lose nothing for weeks. Suspending expiry until an apply would keep rows beyond their retention if none follows. An operator who ignores the printed time still loses the rows.

**Test.** `RestoreOptionsEndToEndTest.imminentExpiryMustBeConfirmedAndALaterOneIsNamed`.

**Cost.** A new refusal, which prints the options to add.
