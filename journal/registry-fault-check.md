# An independent check of the log of outcomes

All runs shared 11 CPUs with other work, at load averages of up to 110 on 32 CPUs, so they say nothing about latency.

## Promises

| Promise | Check | Result |
|---|---|---|
| P1: an acknowledged generation keeps its number and definition | Three clients applied changes of one view, and read the generations at the end | No number missing, repeated or changed |
| A keyed change takes effect once, and a repeat gets the first reply | Three of four attempts had a timeout of 5 to 50 ms, and were repeated. At the end they were sent again. | No difference |
| `history` has one entry for each change | The caller's name was the key | No difference in the first and third runs |
| P2 to P6, also for keyed writes, corrections, loads and erasures | The independent record check, with the model of corrections in [row-position.md](row-position.md) | No violation |
| A 0.3.0 cluster and its backup open whole | The release archive, outside a checkout | Two bugs, below |

## Runs under faults

Each had three registry nodes, four store nodes and a gateway.

| Faults | Rows read; written | Keyed changes of the extra clients |
|---|---|---|
| 10: the leader killed, stopped, paused or cut off; a follower killed; an empty or old registry disk | 322,938; 80,134 | 134 |
| 18: those of the leader again, random pauses and cut links, and all nodes killed with an old disk for the leader | 290,769; 64,062 | 214 |
| 11, after commands had moved off the loop (36ff72fb): the leader killed, also with a store node, paused or cut off; a follower killed; random pauses | 306,874; 75,382 | 183 |

The extra clients reported one wrong rollback target in the first run. Their model was wrong: a rollback never returns to a route that an earlier one left. The second run had that rule.
It ended before their final checks did, so its record was checked afterwards: 167 repeats and 92 of 93 generations, without `history`. Three lines of that record were garbled by concurrent writes.

Each transaction of 11 catalog test classes was also decoded and compared with the executed state, field by field and in iteration order. None differed.

## Bugs

**`recover-key-conflicts-after-upgrade`, fixed.** `shard recover` gained a field that changed its request hash, so its repeat under a key of 0.3.0 got `CONFLICT`.
Fifteen other keyed calls were repeated across the upgrade. None took effect again, and only a correction got a new refusal, as documented. Test: `IdempotencyKeysTest`.

**`upgrade-exhausts-small-heap`, [fixed later](bugs/upgrade-exhausts-small-heap.md).** With 289,484 keyed writes and `--memory 300m`, 0.3.0 starts and uses 69 MB of its heap, and 0.4.0 exits with `OutOfMemoryError`. With 600m the same directory converts.
The leader's trial conversion holds the old state, a copy of it and its JSON tree at once. The fix is to stream the write ledger instead of putting it into the tree.

## Regression scripts

The 64 scripts on the registry, the cluster and access ran before commands moved off the loop. None is obsolete. These did not pass:

| Script | Cause |
|---|---|
| `staggered-power-loss` | The [known issue](bugs/staggered-power-loss.md) |
| `writer-sends-restore-rows` | It does not compile. A copy with `setTrailer` in place of `addTrailer` passes. |
