# A budget for each store's disk

**Problem.** Six bugs filled a disk of the documented size without any fault. Only the supervisor read the free space, after the node had stopped.
With a capacity on the simulated disks, 8 of the first 12 tests of `DiskCapacityTest` failed.

| Option | Result |
|---|---|
| A ledger in the registry, as for memory | Not built. It could refuse at once, but the size of a log, of events and of archives is known only to the node. |
| Refuse below a reserve of free space | Not built. The free space swings by a shard with every checkpoint, and by the whole log, so a backfill that fits would fail at random. |
| Compare the capacity (free space plus own files) with the size of the rows as written | Chosen. It does not change while checkpoints run. |
| Pause backfills whenever a shard is overdue | Not built. A busy stream on a large disk would starve them, and merges too. They pause only when the log has half of the headroom. |
| Make a checkpoint urgent after each archive rewrite | Replaced by the reverse: only a checkpoint rewrites. One reservation then covers both, across loops. |
| A preallocated file to delete on a full disk | Not built. Java cannot allocate without writing, so every new node would write 64 MiB, and the budget leaves more than that. |

**Wrong guesses.**

- Streams first stopped growing by the largest *pending* checkpoint. That is 0 just after one, so the tables grew until all writes were refused. The largest shard counts instead.
- An exhausted node first refused writes for good, where 0.4.0 had crashed and thereby handed over. It now reports itself like a slow node, and its refusal is retryable.
- Stopping a joiner's snapshot was not enough: it filled its disk from the primary's log instead.

**Measured** with one store, once each, on a shared machine:

| Case | Disk | Before | After |
|---|---|---|---|
| Backfill of 1,405 MiB | 2,500 MiB | Stops for good | No stop |
| Erasure from 2,007 MiB | 3,400 MiB | Restarts for ever | Ends; peak 2,609 MiB |
| Reshard of 2,007 MiB | 3,400 MiB | Stops for good | No stop |
| One hot key beside 631 MiB | Unlimited | Log of 3,489 MiB | 834 MiB |
