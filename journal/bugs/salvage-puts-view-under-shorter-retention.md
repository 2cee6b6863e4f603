# A salvage put a view under a shorter retention

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** A view of `max_staleness: never` from the old catalog read `NOT_FOUND` under the layout's retention of 1 h, and every apply was refused.

**Cause.** The salvage adopted the retention without checking the catalog's views.

**Fix.** It retires and lists the views that exceed the retention, as the old cluster must have done. It does the same for a view of `never` if a retention was added and removed again.

**Test.** `SalvagedCatalogTest.viewsThatOutliveTheRetentionStayRetired`.

**Cost.** None.

**Not covered.** A view with a finite `max_staleness`, under a retention that was shortened and then lengthened beyond it again.
