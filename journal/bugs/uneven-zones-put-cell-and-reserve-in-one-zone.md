# With zones of unequal size, the reserve lay in one zone

**Found by** an independent test of large clusters.

**Symptom.** With zones of 10, 4 and 4 nodes, the loss of the largest took a cell and the whole reserve, and half of the deployments failed for 5 s.

**Cause.** Cells took the nodes of the small zones first, and the reserve was what remained.

**Fix.** The reserve is chosen first, from each zone in turn. A cell that would leave it in one zone is dissolved, which also repairs existing clusters. A cell may still lie in one zone: its loss then costs what the loss of any cell does.

**Test.** `CellMembershipTest`.

**Cost.** None.
