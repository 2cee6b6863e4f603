# A new voter committed writes before any saved layout named it

**Found by** a review of what [salvage-misses-moved-replica](salvage-misses-moved-replica.md) had left.

**Symptom.** In the simulator, an added node led a shard and acknowledged writes while its saved layout named only the former voters. If all voters had changed and power then failed, a salvage would read those, and lack the writes.

**Cause.** Only the nodes that deleted a replica waited for the layout.

**Fix.** A primary appends no write until its saved layout names it as a voter.

**Test.** `SavedLayoutTest.newVoterHasSavedItsMembershipBeforeItCommitsAWrite`.

**Cost.** A node's first term after it has joined a shard may wait for one sync of the layout.

**The other suspicion** was a silent node whose layout keeps a shorter retention. A salvage takes the newest layout of all directories, so that matters only if no node has saved it. The apply was then still acknowledged after 3.1 s. It now fails with `UNAVAILABLE`, which `SalvagedCatalogTest.longerRetentionThatNoStoreNodeHasSavedIsNotAcknowledged` checks.
