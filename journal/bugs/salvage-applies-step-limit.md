# A salvage applied the step limit to the generations of 0.1.0

**Found by** an independent tester.

**How it showed.** After a salvage with a backup of 0.1.0, a value that the upgraded cluster had served was `TRANSFORM_ERROR`.

**Cause.** A restore recognizes such a backup by its image's version, which the salvage's export replaces.

**Fix.** A salvage that converts a catalog of 0.1.0 to cluster version 3 marks its views, as the upgrade and a restore do.

**Test.** `SalvagedCatalogTest.viewsOfACatalogOfRelease1KeepUnlimitedSteps`.

**Cost.** As in a restore of that backup, the views have no limit even if the cluster passed through 0.2.0 after it.
