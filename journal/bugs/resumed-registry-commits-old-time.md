# A resumed registry leader committed the time from before its suspension

**Found by** following a lead about gates and erasures after a suspension.

**Symptom.** In the registry's test, after a suspension of 10 minutes, the commands of the first 400 ms had a cluster time that was 10 minutes old. Gates and erasures use that time, and leases pass it to the store nodes.

**Cause.** Cluster time runs on the monotonic clock, which stood still. The jump of the wall clock looked like a wrong clock until the other clocks had been read again.

**Fix.** After a forward jump, the leader holds its entries, and so its lease grants, until cluster time has followed the jump, a later reading agrees with cluster time, or all readings are later. This applies to groups too.

**Rejected.** Discarding the earlier readings: after a real step, a store node on the same machine could answer first, and the two would move cluster time for good.

**Test.** `SoleRegistryClockTest.commandAndLeasesAfterASuspensionHaveThePresentTime` and `firstStoreNodeRegistersAfterASuspension`.

**Cost.** A suspension, or a forward step of the leader's wall clock by over 200 ms, delays changes and lease renewals until the next clock readings, which come every 250 ms.
