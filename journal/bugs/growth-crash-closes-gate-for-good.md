# A crash during the growth from one voter closed its gate for good

**Found by** an independent tester of the gate of a sole voter, which caused it.

**Symptom.** The first voter was killed while it added the second. With all nodes running on intact disks, there was no leader after 80 s.

**Cause.** Ratis sends an entry before the leader has saved it. The second node listed two voters from that uncommitted entry, so the first took its own disk for an old copy.

**Fix.** A node whose newest configuration is the joint one with a sole voter reports that voter alone. The final configuration is written only after the first voter has saved the joint one. The messages are unchanged.

**Test.** `RatisLogTest.growsAfterTheFounderCrashedBeforeItSavedTheSecondVoter`.

**Cost.** Until that final configuration has reached the second node, an old copy of the first is not recognized, as for any sole voter.
