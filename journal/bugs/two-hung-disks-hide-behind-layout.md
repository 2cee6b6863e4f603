# Two hung disks hid behind a wait for the layout

**Found by** an independent tester of [the fix for one disk](unsaved-layout-hides-hung-disk.md).

**Symptom.** The disks of both store nodes of a zone hung in a quiet cluster, and a source was added. Neither node was excluded, and writes to their primaries failed after 30 s.

**Cause.** A primary that waits for its layout appends nothing, so it reports only a slow disk and no stall. `SlowNodeTracker` excludes only outliers, and each of the two was the other's baseline.

**Fix.** The limit on outliers rises to the number of nodes whose single sync has lasted the 2.5 s after which slowness counts, unless those are the majority. The other rules stay: they must be three times slower than the rest, and no shard may need them.

With only that change, one of the two returned after 250 ms. Its first append after the exclusion replaced the long wait for the layout by a short sample. The sample is now the longer of the two.

**Rejected.** Treating a zone's slow disks as one outlier would exclude a whole zone for syncs of 75 ms.

**Test.** `SavedLayoutTest.zoneThatCannotSaveTheLayoutIsExcluded` and `noNodeIsExcludedIfAllDisksHang`.
