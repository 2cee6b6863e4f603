# `restore --retention` lengthened the retention of every generation

**Found by** an independent tester of the operator's tools.

**How it showed.** The option that the refusal printed changed an older generation's retention from 40s to 50s.

**Cause.** Retentions were keyed by source name.

**Fix.** The option accepts `SOURCE@N`. If the generations differ, the refusal prints that form, and a bare name is refused.

**Test.** `BackupRetentionTest.statedRetentionChangesOnlyItsGeneration`.

**Cost.** None.
