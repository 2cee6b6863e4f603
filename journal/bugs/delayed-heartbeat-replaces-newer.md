# A delayed heartbeat replaced a newer one

**Found by** the simulator, in seed 50150834 of release 0.2.0.

**How it showed.** A replace load was refused for the memory of store-6 at 23.26 s, although that node had been full only from 18.69 to 19.51 s.

**Cause.** The leader kept the heartbeat that arrived last. The trace shows that it answered a delayed copy of the heartbeat of 19.24 s at 23.15 s, with 33,611,264 bytes used instead of 33,920.
TCP reorders heartbeats only across connections, when an abandoned one delivers its frames after a cut. The same heartbeat also replaced the node's stall reports, and could report too little memory.

**Fix.** The leader ignores the memory and stalls of a heartbeat if it has seen a higher request id of that process.

**Test.** `LeaseTest.delayedHeartbeatDoesNotReplaceANewerMemoryReport` and `heartbeatsOfARestartedNodeCountAlthoughTheirIdsAreLower`. It was not shown on real processes.

**Cost.** None.
