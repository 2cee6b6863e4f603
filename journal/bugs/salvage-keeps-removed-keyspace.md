# A salvage kept a removed keyspace

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** After a salvage, an entity had two keyspaces. A later generation was created in the dead one, so the generation that it fed served old values for good.

**Cause.** `SalvageManager` added the layout's keyspaces, but kept those that only the old catalog had.

**Fix.** They are removed, and their ids are not issued again.

**Test.** `SalvagedCatalogTest.removedKeyspaceStaysRemoved`.

**Cost.** None.
