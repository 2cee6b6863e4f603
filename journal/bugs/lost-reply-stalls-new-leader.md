# A new registry leader never became ready after a lost reply

**Found by** `RatisLogTest`, which timed out once on saturated CPUs, and by repeating that start.

**Symptom.** A leader sent heartbeats for a minute, but never committed its first entry. In a repetition, a follower held that entry while the leader had no match for it and no request in flight.

**Cause.** A heartbeat's reply has no match index in Ratis 3.2.2, and a request that has timed out is not repeated. Only the next entry repairs that, and a leader that is not ready appends none.

**Fix.** Until it is ready, a leader sends its last entry again to a follower that has not acknowledged it.

**Test.** `StarvedElectionTest.leaderBecomesReadyAfterTheRepliesToItsFirstEntryWereLost`. It was not run on separate processes.

**Cost.** None.
