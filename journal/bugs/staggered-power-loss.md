# Bug: staggered-power-loss

**Found by** an independent tester of replication.

**How it shows.** Node A loses power, and B and C some seconds later. A and B restart with intact disks, and the shard stays unavailable until C starts, with any disk.

**Cause.** A has left `durable`, and cold recovery needs a majority-sized subset of the durable members.

**No safe fix exists** while writes continue with one node down and P3 tolerates one old disk. Compare two histories, in both of which A has left `durable` at time t:

1. Nothing is written after t. B and C lose power.
2. B's disk is copied at t. A write is acknowledged by B and C. Both lose power, and B is restored from the copy.

A's disk, B's disk and the registry are the same in both, so recovery must act alike. Serving is right in the first, and loses an acknowledged write in the second.

| Way out | Price |
|---|---|
| Record each commit in the registry while a voter is missing | A registry commit for every write, and no writes during an election. Periodic records only shorten the interval. |
| Keep A in `durable` | No writes while one node is down |
| Trust B's disk | A wrong answer in the second history. An operator who knows better can choose it with `shard recover`. |

**Test.** `LastingFaultTest.majorityServesAfterAStaggeredPowerLoss`, expected to fail.
