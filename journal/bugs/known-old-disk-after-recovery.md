# One disk from before `shard recover` replaced the writes of two intact disks

**Found by** the review of an earlier fix of forced recoveries, and reproduced by an independent test of known limits.

**Symptom.** After a recovery and a full rebuild, one node was started from a copy that preceded the recovery. Clients read values of the discarded log, and three acknowledged writes were lost.

**Cause.** A durable voter with the recorded disk id was taken to have joined since the recovery, but a copy has that id too. Its longer log then matched every index without a comparison.

**Fix.** The roster keeps the recovery's term. A durable log that ends in an earlier term is rebuilt, and cannot end a cold recovery. The chosen replica is exempt while it is the only voter, and adds no voter before it has committed an entry of a new term.

**Rejected.** The recovery's epoch in each checkpoint: a joiner that needs no snapshot writes none, so it would have needed an extra checkpoint before every join. Logs already carry their terms.

**Test.** `ForcedRecoveryTest.diskFromBeforeTheRecoveryReplacesNoLaterWrite`. `RandomRecoveryTest` adds power losses, and passed 60 seeds.

**Cost.** An optional field in the roster. A recovery by release 0.4.0 or earlier has no recorded term, so copies from before it must still be deleted.
