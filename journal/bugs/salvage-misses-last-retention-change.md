# A salvage missed a longer retention of the last second

**Found by** an independent tester of the operator's tools.

**How it showed.** All nodes were killed right after an apply had removed a retention. The restore of the salvage dropped every row, with no warning.

**Cause.** Store nodes save their layout once a second, and the apply did not wait for that.

**Fix.** A node's status waits until the layout with the last lengthened retention is saved. From cluster version 3, an apply is answered once every live node has sent a status of its epoch. Asking for `--retention` after every salvage was not chosen: the layout knows the answer.

**Test.** `SalvagedCatalogTest.longerRetentionIsAcknowledgedOnceTheStoreNodesHaveSavedIt` covers the registry; the wait in the store node has no test of its own.

**Cost.** One round of status requests for each apply in a cluster that has lengthened a retention. A silent node delays the reply by about the fence time, after which the apply is acknowledged without it.
