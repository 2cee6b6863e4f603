# Bug: starvation-evicts-stores

**Found by** benchmarks on capped links and shared CPUs: [overload.md](../overload.md), [cluster-changes.md](../cluster-changes.md) and [one-tenth-model.md](../one-tenth-model.md).

## Congestion: fixed

**How it showed.** In the simulator, four store nodes with links of 500 kB/s copy 6,000 rows, during 90 s of 100 reads and 50 writes a second. One seed:

| Copy | Before | After |
|---|---|---|
| Reshard | All four nodes evicted, 8,542 of 9,000 reads failed, no write saved | No eviction or failure; slowest write 1.1 s |
| Drain | 32 writes refused; slowest 12.8 s | None; 0.7 s |
| Catch-up after a restart | 13 writes refused; slowest 11.6 s | None; 0.6 s |

**Cause.** The link throttle covered entries and read replies, but not snapshots, catch-up and imports. Their windows held many seconds of a slow link, and chunks and imports were retransmitted every 500 ms into the same queue.

**Fix.** All of them pass through one `CopyBudget`, whose rate follows the rule and the delay that size the entries. Messages shrink with the rate, and imports are not retransmitted while messages wait for it.

**Test.** `SaturatedLinkTest.copyOfShardsEvictsNoStore`.

**Cost.** A copy starts at 1 Mbit/s, or half of the node's replication. By calculation it reaches 100 MB/s after 1 s on an idle link, and after about 17 s if busy CPUs delay round trips by over 25 ms.

| Failed attempt | Result |
|---|---|
| A rate that only samples reduce, and that starts at a multiple of the recent replication | Still four evictions. A full queue delays the samples, and unlike a window a rate goes on sending. Unanswered frames now reduce it too. |
| Retransmissions that wait only for their own destination's messages | Imports were sent about 3.5 times, and the reshard did not end in 90 s. |

**Limit.** A log entry is never split. The test's first form wrote its rows in one load on a link that was then capped to a thousandth. Single old entries then took 0.5 s each, and one node was still evicted
during a drain or catch-up, probably as a slow node; no read or write failed. Without the fix that catch-up evicted none, but refused 102 writes. The test now writes 100 rows at a time.

## A shortage of CPU on all nodes: fixed

`genlock verify` on 3 overloaded CPUs excluded a store node three times in 70 s, each for a "slow processor" of 75 to 265 ms. The rule took a node that is three times as slow as the others for an outlier, and a loop's lateness varies by more than that.
As for the network, nobody is now excluded while more than a twentieth of the nodes report it. `SlowNodeTest.sharedCpuShortageExcludesNobody` shows it; the run was not repeated.

## A node without CPU: open

A store node that gets no CPU for over a second sends the same as a paused one: nothing. Every commit of its shards waits for it, so the registry must exclude it to keep the promise on writes, and it rejoins by itself.
[No detector can tell the two apart](starved-node-is-evicted.md).

A registry node at nice 0 can still starve beside store nodes at nice -10 on the same CPUs. That was neither reproduced nor changed: the only machine had a load average of over 100, so no run could show an effect.
