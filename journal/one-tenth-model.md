# The one-tenth model on real machines

## Problem

On 48 store and 48 client machines with one core, release 0.1.0 had p99 of 6.9 ms without writes and 23 ms with 50,000 rows/s. The gate for a run on 1,000 machines is p99 below 10 ms, and within 1.25 times
an echo's, in every window at 24,000 vectors/s and 100,000 rows/s. This entry has every run of that model. `relay-groups.md`, `scheduled-visibility.md`, `keyspace-layout.md` and `slow-nodes.md` have the changes.

## Method

Three registry machines with 2 cores, one with 4 cores for the gateway, the rollouts and a quarter of the writes, and three more writers with one core. Each client machine runs six clients in one JVM with
the first-tier compiler alone. The data is `dense.yaml` with 1M entities, unless the table says otherwise. The three small keyspaces are cached on all stores, and the customers have 96 shards and no caches.
Traffic passes through a tunnel on the same core. Every line is one run on the same machines, whose hosts are shared.

The echo is `genlock bench echo` beside each store, driven by the same workers directly after Genlock. It uses Genlock's transport, so it is a little slower than a C program would be.

## Runs

| | Code and load | p99 of the windows, ms | Writes | What it showed |
|---|---|---|---|---|
| 0 | Before the changes; 6 stores, 500 vectors/s each, 20,000 rows/s | 16 to 18; echo 5.7 to 7.2 | p99 82 ms | The store process took 21% of its machine, and packets another 50%: about 110 µs each. |
| 1 | Relays and the layout policy | 81 and more; 1.4% refused; echo 6.7 to 7.4 | 64,000 rows/s | Seven primaries needed 150 s to fill 45 caches, and view copies left no room for one keyspace. |
| 2 | And one record per row | 87 to 1,089 | 34,000 rows/s | The link throttle took busy processors for congestion. Reads of pending rows queued behind the frame budget. |
| 3 | And scheduled visibility and reader subsets, with the throttle forced off; 200,000 entities | 250, 32, 24, 18 | 91,000 rows/s | Entries of 128 KiB per round were too small. Two stores were excluded ten times for their own catch-up. |
| 3b | The same, warm, 60,000 rows/s, no rollouts | 10.3 to 13.9 | p99 681 ms | 0.04% of the requests met a pending row. |
| 4 | 31a39620, with the mass rollout | 855, 16, 42, 26, then 12.3 to 15.4 | 97,000 rows/s | The first window was the measurement's fault; see below. |
| 4b | The same without writes | 7.6 to 9.1; echo 7.8 to 9.6 | | Reads alone are at the floor. Writes take a store's machine from 30% to 60% busy. |
| 5 | f8de2b06, 75,000 rows/s, three hedge delays on 16 client machines each | Median machine: 9.1 at twice the p95, 7.2 at the p95, 6.7 at 0.7 times | | The hedge now leaves at the p95. |
| 6 | The same with that hedge, full load and the mass rollout | 9.0 to 18.8, and 37 and 282 in the mass rollout; echo 7.3 to 8.8 | p50 680 ms, 1.7% refused | One store with 22% stolen time stalled commits four times, and then every reader's schedule expired. |
| 7 | And relay frames spread over the round; no mass rollout | 9.7 to 14.8, and 560 and 133 in one stall | p50 791 ms, 3% refused | Relays were bypassed 1.6 times per entry, so most entries were sent twice. |
| 7b | The same while one store had a delay of 150 ms, one 10% loss, and one a disk of 20 IOPS | Delay: 14.4, then 10 to 11.8. Loss: 104 in one window. Disk: 481, and 653 failed reads. | 4% refused | `status` named only the delayed store. |
| 8 | As 7, but caches apply rows at the commit notice and never hold a read. **Not linearizable, and never merged.** | 8.5 to 13.0 | p50 352, p99 631 ms | Linearizability costs about 0.5 ms in steady windows. The rest of the gap to the echo is the rows' bytes. |
| 9 | dd1b2851: later bypasses, faster notices, longer postponements; no mass rollout | 12.4 to 17.8, and 37 and 60 | p50 700 ms, 3.7% refused | Holds fell from 320 to 55 ms, but a store had 41% stolen time, and the steady windows were worse than in 7. |
| 10 | The same, warm, with the mass rollout; windows of 10 s | 36.9, 27.8, 14.6, 15.8, 21.0, 16.3; echo 8.4 to 9.7 | p50 1,032 ms, 5.7% refused | 0.65% of the requests met a pending row, and 0.9% were held for 53 ms. 555 reads were refused. |
| 11 | The same at 75,000 rows/s, without rollouts, with faults and the history checker | 20 to 73; 99.4% success in the worst window | p50 1,151 ms | See below. |

**The gate is missed, so no larger cluster was started.** The hosts grew noisier over the runs: the echo went from 6.9 to 9.2 ms, and the worst store's stolen time from 14% to 45%. Runs 7 and 9 therefore do not show whether the changes between them helped.

## Faults

In run 11 three stores lost power for 12 s, each registry node lost power in turn, and 16 stores were cut off for 15 s. One of the four writers started too late and sent nothing. Three more machines ran `genlock verify call`
with their keyspaces cached on all 48 stores, without TLS. The checker found no violation of P1 to P7 in 651,650 calls, among them 18 replace loads, 6 rollbacks of data and 29 erasures.
It reported one failure of liveness: no replace load succeeded within the 5.8 s quiet period of a caller that makes none. The operator's own final calls succeeded.

## Wrong guesses

- The stalls in the first windows of runs 3 and 4 looked like the effect of a backfill. They began, to the second, when the sampling script forked and scraped `/metrics` for the first time on every store.
  That a busy core for 2 s expires the leases of all stores is still a weakness: with one processor the protocol loop no longer outranks other programs.
- Run 5 suggested that hedging would close the gap. It had three quarters of the writes and no rollouts. At full load the tail is common to all clients, because it comes from held reads.

## What remains

1. **One weak store sets everyone's pace.** A commit waits for all 48, and the slowest changes from second to second, so excluding outliers after 2.5 s does not help. Replication took 160 to 220 ms of a 250 ms round,
   so a hot shard committed under 3 entries/s instead of 4. Untried: a second entry in flight, and letting a late cache give up its lease for one entry instead of delaying it.
2. **Bytes are not free.** Even run 8 is 1 to 4 ms above the echo. An entry takes about 105 bytes per row for 62 bytes of values. Untried: the compact record's header on the wire, compression, and
   relays chosen by bytes, since the busiest sends twice the median.
3. **Uncached customers spread each client over all stores.** Its connections are then so quiet that each reply gets a separate TCP acknowledgement: 1,100 packets/s sent against the echo's 560. Untried: caching the
   customers too, which needs 2.2 of a store's 2.7 GB, above the 60% limit.
