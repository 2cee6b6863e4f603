# The main job with 40M entities, rollouts and the echo

## The question

[The first run at this size](full-size-data.md) had read p99 of 17 to 58 ms, without an echo or rollouts, and found no cause. Three copies of the rows take 265 GB, so one machine cannot answer:

1. What is p99 at 250,000 vectors/s with streams and rollouts, beside an echo with as many messages per read?
2. How much of the slowest reads' time is the product's, and which change removes it?

A rehearsal with six stores and little data comes first. It asks how many packets one such machine carries, which decides the number and size of the machines.

## The run

Commit b2fffbfe ran `full-size.yaml`: 1,057,993,664 rows, 250,000 vectors/s from 32 clients, 100,000 rows/s, a definition change every 15 s and one mass rollout in each run.
The build also had switches for the [experiments](#what-was-tried) below, which were at the product's values. No answer was wrong. The shard count was pinned to 18 for the load, and unpinned afterwards.

| Machines | Cores each |
|---|---|
| 18 stores in 3 zones, each with 13.6 GiB of tables out of 25, and 17 GiB on disk | 8 |
| 3 registry nodes | 2 |
| 16 readers with two clients each | 4 |
| 2 writers, of which the first also loaded the rows and made the rollouts | 8 and 4 |

They are VMs on shared hosts, and their traffic passes through tunnels. Each run had 15 s of warm-up and 60 s of measurement. The echo followed at once, with 2.53 messages per read to the same machines.
These are all three runs of this cluster with rollouts, in their order. One reader was replaced after the first, because its host took 55% of its CPUs.

| Run | Messages per vector | p50, ms | p99 of the 10 s windows, ms | p99; the echo's | The echo's windows | Failed reads | Write p99, ms |
|---|---|---|---|---|---|---|---|
| 1. As it was | 3.12 | 4.29 | 185, 100, 93, 56, 45, 32 | 73.2; 78.9 | 68 to 92 | 14,455, and 7,323 in the warm-up | 105 |
| 2. Zones pinned to all nodes | 2.53 | 3.68 | 23.2, 12.0, 11.1, 9.7, 9.7, 10.7 | 12.4; 17.2 | 12.0 to 23.4 | None | 128 |
| 3. The [fixed policy](bugs/small-keyspace-not-cached-on-half-full-nodes.md), no pin | 2.53 | 3.55 | 9.7, 11.1, 11.2, 9.2, 9.0, 8.0 | 9.9; 36.6 | 18.3 to 56.8 | None | 136 |

**No run kept every window below 10 ms, and no window of the echo was below it.** The worst window was 2.0, 0.99 and 0.20 times the echo's worst, against a target of 1.2.
The two windows that run 3 missed hold the mass promotion and its rollback. The step from run 1 to run 2 is mostly the replaced reader, which had 92% of the slowest reads, and 83% of the echo's. The gain of the caches alone is the messages.

## Where the time goes

Run 3. The limit is the network: its shortest round trip was 1.2 to 1.6 ms in the rehearsal. The echo has the same messages and sizes and does no work,
but it neither batches nor avoids a slow server, so it sends 1.7 to 2 times the packets and is no lower bound.

| | Genlock | Echo |
|---|---|---|
| **Read p50; p99; p99.9, ms** | **3.55; 9.86; 17.3** | 5.21; 36.6; 75.3 |
| The typical read: late start, batching, earlier attempts, network, store, decoding, ms | 0.15, 0.65, 0, 2.59, 0.04, 0.03 | 0.13, 0, 0, 5.24, 0, 0 |
| The slowest 1%, likewise | 1.00, 0.86, 0.54, 10.06, 0.23, 0.08 | 0.65, 0, 0, 52.0, 0, 0 |
| Readers: computing, sending (kernel), disk, stolen, idle, % | 13, 29, 0, 3, 54 | 9, 32, 0, 3, 56 |
| Stores, likewise | 8, 22, 1, 6, 64 | 4, 25, 0, 7, 64 |
| Registry nodes, likewise | 9, 10, 0, 3, 78 | |
| Share of the slowest 1% on readers that lose time to their hosts | 48% | 28% |
| The same for stores | 37% | 94% |
| Phase: half, 90% and all finished, s | | Why the last were last |
| The load, by store | 601, 603, 605 | No tail. Its rate varied from 0.9 to 3.4M rows/s. In a slow stretch, four stores lost 1.4 to 2.4 cores each to their hosts. |
| The slowest backfill, 1.26M rows, by shard | 0.61, 0.88, 1.68 | Not determined |
| Mass promotion, until each client has switched | 1.45, 1.71, 1.95 | The three last of the three runs were clients of the many quiet deployments |
| Revoking rollback | 0.47, 0.50, 0.50 | 0.43 s is the command itself |

Idle machines wait for requests. The last answer under a revoked manifest came 0.07 s after the rollback.

## What was tried

The client's parameters changed every 5 s in one set of processes, with 3 s measured and no rollouts. The table has the median of five such periods, and the range of p99.

| 18 stores | p50, ms | p99, ms | Kernel CPUs of a reader; of a store |
|---|---|---|---|
| As committed: frames wait up to 1 ms | 3.20 | 13.5; 7.7 to 22.7 | 1.15; 1.67 |
| Up to 0.5 ms | 3.49 | 10.2; 8.6 to 12.8 | 1.30; 1.89 |
| Up to 2 ms, or for four times the frames in flight | 3.26 | 11.5; 7.1 to 19.3 | 0.89; 1.41 |
| Hedge after 6 ms at most | 3.26 | 12.2; 7.5 to 29.8 | 1.16; 1.67 |
| That, with 1.5 ms, and a hedge does not end the wait | 3.23 | 12.3; 7.8 to 20.7 | 1.00; 1.54 |
| Prefer the connections that have reads in flight | 3.23 | 16.8; 9.5 to 22.4 | 1.13; 1.67 |

| The rehearsal: 6 stores, 62,500 vectors/s, six periods each | p50, ms | p99, ms |
|---|---|---|
| As committed | 3.32 | 13.6; 10.9 to 22.1 |
| No batching | 3.38 | 16.4; 13.7 to 35.1 |
| Hedge after 4.5 ms at most, which adds 6% of messages | 3.43 | 18.1; 14.4 to 33.8 |
| CUBIC instead of BBR | 3.44 | 17.4; 10.9 to 42.5 |

None changed p99 beyond the noise, so none was kept. I expected BBR's small window to delay replies, and earlier hedges to cut the stores' stalls; neither showed.
Batching returns its 0.65 ms in the network. The longer wait saves a quarter of a reader's kernel time at the same latency, but only where packets are this expensive.

## What stands in the way

**The readers' hosts.** Over the 30 periods above, p99 has a rank correlation of 0.89 with the time that the readers lost to their hosts, and of 0.39 with that of the stores. In the rehearsal these are 0.83 and -0.10.
Periods in which a reader lost under 0.1 CPU on average had p99 of 7.1 to 8.6 ms. No choice of store helps a read whose own machine is stalled. The store has 0.23 ms of the slowest reads' 12.8.

**Messages.** 2.53 is the least for six disjoint replica sets when only the zones are cached. Caching the couriers and restaurants too gives one message, and takes stores of about 128 GiB. The largest here have 32.

## Flaws

- Three runs of one cluster are no three alternating pairs with 0.4.0.
- The writers were separate processes, so reads after writes were not checked.
- A first series of the experiments was void, because the workers missed their start time.

## After the work on rollouts

The two missed windows were those of the mass rollout, and the stores' threads and heap have changed since. A second cluster of the same shape asks whether those windows now stay below 10 ms, and whether anything got worse at this size.

Commit 68004bae loaded the rows in 529 s, and ran twice. No machine was replaced, no read failed, and no answer was wrong.

| Run | p50, ms | p99 of the 10 s windows, ms | p99; the echo's | The echo's windows | Write p99, ms | Stolen from readers; stores, % | All clients promoted, s |
|---|---|---|---|---|---|---|---|
| 3, for comparison | 3.55 | 9.7, 11.1, 11.2, 9.2, 9.0, 8.0 | 9.9; 36.6 | 18 to 57 | 136 | 3; 6 | 1.95 |
| 4 | 3.81 | 20.6, 21.0, 15.9, 13.0, 12.2, 14.0 | 16.8; 66.6 | 55 to 82 | 283 | 9; 11 | 1.37 |
| 5 | 3.82 | 14.0, 13.3, 23.0, 21.8, 21.8, 28.7 | 21.0; 41.7 | 36 to 47 | 120 | 12; 10 | 1.26 |

**Every window missed 10 ms**, and the worst was 0.25 and 0.62 times the echo's. These hosts took two to four times as much, so the runs can neither show nor exclude a change of a few milliseconds.
The store has 0.38 and 0.11 ms of the slowest 1%. In run 5, two readers that their hosts stalled had 92% of those reads.
In run 4, three stores with 17 to 35% of stolen time had 69% of them. They are probably one replica set, which leaves a client no alternative; the rosters were not saved.

The policy shrank and cached the zones by itself, and a vector took 2.53 messages. A store held 14.2 to 14.4 GiB after run 4, for about 13.6 GiB of tables.
