# A reshard stalls a write for 587 ms (open)

**Found by** CI. `WriteStallTest.reshardDoesNotWaitForTheFenceTime` allows 500 ms of virtual time. It passes at 03ba8e39, and fails from 9326a831 on.

**Cause.** Not established. Leaving out that commit's replication of empty entries gave the same 587 ms.

**State.** The commit stays, because it stops the loss of acknowledged writes. The test keeps its limit and seed, and is marked as expected to fail.
