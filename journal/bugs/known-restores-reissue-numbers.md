# Two restores of one backup could issue the same generation number

**Found by** an independent test of restores.

**Symptom.** A restored cluster applied 100 changes of a source within seconds. A second restore of the backup, right afterwards, issued one of those numbers again.

**Cause.** A restore skips 100 numbers and one for each second of the backup's age, and the first cluster issued more than one a second.

**Fix.** The two clusters share only the backup and the clock. So a restored cluster issues a number only once a restore that begins a second later would skip it. Until then the apply gets `UNAVAILABLE`, which clients retry. It relies on the two clusters' clocks.

**Rejected.** Skipping as fast as applies can run would exhaust a number's nine digits within months.

**Test.** `RestoredCatalogTest.laterRestoreIssuesNoNumberOfABurstOfApplies`. It now repeats a delayed apply, as a client does, and starts the second restore a second after the last one.

**Cost.** One stored field. Right after a restore, a burst of applies creates one generation of a name a second.
