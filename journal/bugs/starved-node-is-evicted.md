# Bug: starved-node-is-evicted

**Open.**

**Found by** benchmarks on shared CPUs; see [starvation-evicts-stores](starvation-evicts-stores.md).

**How it shows.** A store node that gets no CPU for over a second is marked failed. It rejoins by itself, and nothing is lost.

**Why no fix is possible.** Take two runs that are equal until one node is killed in the first and starved in the second. Until it runs again, every other process receives the same in both, and so acts the same.
In the first, writes must resume within about 1.4 s. Any reader answers from its own memory, so a commit may skip one only after it has been evicted and its lease has ended. The starved node is therefore evicted too.
Its kernel's acknowledgements would not help, because a paused process has them too, and waiting for it would stall all writes of its shards.

**Not tried.** A registry node at nice 0 can starve beside store nodes at nice -10 on the same CPUs. A higher priority would have to cover its loop and the threads of Ratis.

**Test.** `LastingFaultTest.nodeWithoutCpuKeepsItsReplicas`, expected to fail.
