# Two restores of one backup can issue the same generation number

**Found by** an independent test of restores. Still open.

**Symptom.** A restored cluster applied 100 changes of a source within seconds. A second restore of the backup, right afterwards, issued one of those numbers again.

**Cause.** A restore skips 100 numbers and one for each second of the backup's age, and the first cluster issued more than one a second.

**Options,** none of which was built. The two clusters share only the backup and the clock. Skipping as fast as applies can run would exhaust a number's nine digits within months. The alternative is to limit every restored cluster to one generation of a name for each second since its restore, by delaying applies.

**Test.** `RestoredCatalogTest.laterRestoreIssuesNoNumberOfABurstOfApplies`, which is expected to fail.
