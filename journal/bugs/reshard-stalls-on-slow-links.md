# A reshard on slow links stalled writes without switching

**Found by** the test of [an earlier fix](slow-cluster-never-switches-reshard.md), with 300 ms added to every link between stores.

**Cause.** A sealed keyspace drains in several commit times, about 7 s on such links. The seal's timeout ignored that rows were still moving, so seals of 2, 4 and 8 s stalled the writes for nothing.

**Fix.** A sealed primary reports each time that it commits or delivers rows, and the timeout counts from the last report. In the simulator, a reshard with 300 ms switched after 11 s at its first seal, instead of 32 s at its fourth.
With 450 ms it switched after 18 s, where it had not after 60 s.

**Test.** `SlowLinkReshardTest`.

**Cost.** One seal can now stall writes for as long as it makes progress: 7 s and 11 s in those runs.
