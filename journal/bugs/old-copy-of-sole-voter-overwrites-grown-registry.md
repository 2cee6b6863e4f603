# An old copy of the founder's disk overwrote two intact voters

**Found by** an independent tester of the registry.

**Symptom.** After a power loss the copy started first, and added the other two as new voters. An acknowledged source was gone.

**Cause.** It [led alone](restored-founder-leads-alone.md), and a leader adds every node of its group that it does not list.

**Fix.** A sole voter adds nobody while its gate is closed, and stops when a node that asks lists three voters.

**Test.** `RatisLogTest.copyOfTheFounderFromBeforeTheGrowthNeverLeads`.

**Cost.** As for the linked bug.
