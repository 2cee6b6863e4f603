# A simulated purge could take over 20 s

**Found by** the simulator, whose limit 57e90546 had therefore raised from 30 to 120 s. Seed 41010091 has diverged since; with the old limit, seed 72000116 failed in the same phase.

**How it showed.** An erasure was executed at 38.7 s, and was not purged at 59.4 s.

**Cause.** The simulated disk, not the store. It took a whole sync for each chunk of a checkpoint. With that seed's chunks of 256 bytes and syncs of up to 32 ms, it wrote 15 KB/s, and a shard had about 50 KB.
`CheckpointFile` syncs once per MiB.

**Fix.** From the quiet period on, the simulated disk syncs once per MiB too. Before it, checkpoints stay slow, so that faults and writes overlap them as often as they did. The purges count towards the 30 s again.

**Test.** Every seed. With only this change, that seed's purge took 1.4 s, and the seed passed.

**Cost.** None.
