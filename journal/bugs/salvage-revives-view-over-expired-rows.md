# A salvage revived a view whose rows a temporary retention had removed

**Found by** an independent tester of the operator's tools.

**Symptom.** After the backup, a view was retired, and its source's retention shortened and lengthened again. The restored route served `NOT_FOUND` for fresh rows.

**Cause.** A finite `max_staleness` was compared only with the last retention.

**Fix.** It is also compared with the floor that earlier retentions left, at the time of the salvage.

**Test.** `SalvagedCatalogTest.onlyViewsWhoseFreshRowsAnEarlierRetentionRemovedStayRetired`.

**Cost.** None.
