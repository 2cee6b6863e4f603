# An empty generation could be promoted beside a salvaged one

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** After a salvage, a promotion onto a new source generation without rows passed, and the model read `NOT_FOUND`.

**Cause.** `Gates.checkFirstRows` took an older generation as filled only if it had progress, which restored rows are not.

**Fix.** From cluster version 3, a saved row counts too.

**Test.** `SalvagedCatalogTest.emptyGenerationBesideASalvagedOneIsRefused`.

**Cost.** None.

On real processes the promotion still succeeded at first. It is refused now that a rollout surveys every generation of its source; which change ended it was not bisected.
