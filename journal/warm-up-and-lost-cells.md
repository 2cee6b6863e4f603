# The warm-up, lost cells and a cut zone

All machines here are VMs on shared hosts, and their traffic passes through tunnels. The workload is `dense.yaml` with 100,000 customers, 12 shards for each keyspace and 100,000 rows/s.
Twelve voters have four cores and each replica two. A client machine has one core and four processes, which read 83 vectors/s each. No run is left out, and no answer was wrong.
The workers' generator was patched to count outcomes by second, and to hold the mass rollback until a cut was confirmed. The product was unchanged.

## The question

1. [On 1,000 machines](thousand-machines.md), 0.8% of the reads failed in the first minute of load. In which seconds do they fail, why, and does today's code still fail?
2. Under full load, does the loss of the reserve or of a whole cell fail another deployment's reads, and can the [fallback to the voters](voters-as-fallback.md) overload them?
3. Does the sequence for 1,000 machines work: cut a zone off, confirm the cut, roll back, and collect every client's results?

One machine cannot give 60 stores their full load. Cells form from 60 stores on, and above 256 machines this network delays the first packet to each peer, which is one suspect.
The smallest cluster with both has 66 stores and 182 client machines. Each machine has the cores and the load that it has among 1,000.

A further question followed from the results: why do all replicas refuse reads in the second in which their cells drop sources? 36 stores of the same sizes suffice for that, four of them with a profiler.
After the fixes, 60 stores and 100 client machines ask whether a read still fails or is refused in the warm-up, with the echo beside them.

## The warm-up

Two moments matter. In the first two seconds, cold processes saturate the slowest client machines. At 38 s, all cells drop the sources that they do not serve.
The suspected source copies play no part: none ended in the first minute of any new cluster. [The bug's file](bugs/reads-fail-while-a-large-cluster-warms-up.md) has the causes.

| Code | Stores; cells; client machines | Failed reads, all in the first 6 s | On machines | Refusals by replicas at 38 s |
|---|---|---|---|---|
| 0.4.0 | 66; 17; 182 | 168 shed | 3 | 11,930 |
| 5b7280d0 | 66; 17; 182 | 298 shed, 72 timed out, 10 started too late | 4 | 35,125 |
| The same cluster, two more starts | | 351 and 275 | | |
| 5b7280d0 | 36; 7; 20 | 614 shed | 1 | 43 |
| With the three fixes | 60; 14; 100 | 1,748 started too late, none that was sent | 2 | 203 |
| With the three fixes | 123; 35; 367 | 190 shed; in a second start 152 | 2; 2 | 11,848 |

No read failed at 38 s in any of these runs, because the clients repeated them in time. The 1,748 belong to workers that were ready up to 6.5 s after a start time that we had set too early.
Each run had other hosts, so the table does not separate the gains of the fixes. Their tests do.

## Lost cells

66 stores, 60,660 vectors/s, commit 5b7280d0. The faults came 30 s apart. Restarted nodes were still in no cell at the later ones, and were hit as part of the reserve.

| Fault | Failed reads | p99 of its window, ms | Refused writes |
|---|---|---|---|
| None | 0 | 9.7 to 13.8 | 0 |
| The reserve is killed | 0 | 13.8 | 0 |
| A whole cell is killed | 0 | 11.8 | 0 |
| The reserve and a cell are paused for 10 s: 11 replicas | 0 | 238 | 0 |
| The reserve and half the cells are paused for 10 s: 29 of 54 replicas | **80** of 727,000 | 557 | 45 of 12,000 |

The high p99 is that of reads at the voters, which withhold a row for up to 0.6 s. In the last fault, deployments with at least 11% of the traffic had no cell. The voter that we examined answered 3,000 to 4,300 reads/s and stayed over 40% idle, and no voter refused a read as overloaded. So there was no stampede.
At least 56 of the 80 failures were of those deployments. The probe missed some sources, so the other 24 may be of deployments that still had a cell. Surviving replicas did refuse reads for the first 3 s, presumably because their forwarders were paused.
One node that had just joined the reserve was not paused. It saturated, lagged, and is named in 29 of the failures.

## The rehearsal

On the same cluster, zone c was cut off, its 28 machines confirmed that, and the rollback followed. The last answer under a revoked manifest came 2.59 s after the acknowledgement. Outside the zone no read failed, and 22 of 150,000 writes were refused.
Its history could not be checked: the final calls did not end, probably because an erasure waits for the killed stores. The next run restarted them, and its calls ended.

## The question for 1,000 machines

On the smaller clusters, no read that was sent fails any more without a fault, and p99 is the echo's. They cannot show what grows with the machines:

1. With 73 cells, each of which drops most sources, and 3,000 processes that start together, does any read fail in the warm-up?
2. What is p99 of every window, beside the echo?
3. Does the fence hold for every client if a zone is cut off before the revoking rollback, and are 99.9% of the rows saved through that cut and the kills?

That p99 was 13.9 to 17.3 ms on 60 stores, and the echo's 14.5 to 16.9 ms.
No cluster of more than 500 machines was available, so **the test on 1,000 was not repeated**. The same questions go to 500 machines of the same sizes and loads, which is half the replicas, clients and reads.

## 500 machines

Commit bc9ae47b with the three fixes ran on 12 voters, 111 replicas and 5 registry nodes. 1,468 processes on 367 machines read 122,333 vectors/s. Both runs have the results of every process.

### Where the time goes

The warm-up took 60 s and the measurement 80 s. The limit is the echo, which followed on the same machines. It does not hedge, so its tail is no lower bound.

| | Genlock | Echo |
|---|---|---|
| **Read p50; p99; p99.9, ms** | **2.21; 8.7; 22.7** | 2.14; 8.7; 21.0 |
| p99 of each 10 s window, ms | 8.8, 8.9, 8.6, 8.5, 8.0, 8.0, 8.3, 8.3 | 7.9 to 9.5 |
| The same in the warm-up, rounded up by at most 6% | **197**, 9.7, **17.4**, **12.8**, 8.7, 8.7 | 524, 11.3, 10.2, 10.2, 10.2, 9.2 |
| Failed reads; in the warm-up | 0; **190** of 7.3M | 0; 996 |
| Write p99, ms | 799, of which 500 are the delay | |
| The typical read: late start, network, store, the rest, ms | 0.24, 1.86, 0.03, 0.05 | 0.23, 1.94, 0, 0 |
| The slowest 1%, likewise | 3.9, 9.5, 0.2, 0.7 | 2.3, 11.6, 0, 0 |
| Client machines: computing, sending (kernel), disk, stolen, idle, % | 10, 10, 0, 2, 78 | 8, 10, 0, 2, 81 |
| Replicas, likewise | 13, 21, 0, 3, 63 | |
| Voters, likewise | 7, 16, 1, 3, 72 | |
| Registry nodes, likewise | 3, 4, 0, 5, 88 | |
| Share of the slowest 1% on client machines that lose time to their hosts | 73% | 48% |
| The same for stores | 20% | Not measured |
| Phase: half, 90% and all finished, s | | Why the last were last |
| Load of 9.05M rows into 123 stores | 47.0, 47.8, 48.1 | No tail |
| Opening the readers of 1,472 processes | 2.9, 3.8, 6.6 | A slow machine, which also started the echo late |
| The slowest backfill, by shard | 0.05, 0.05, 0.88 | Not determined |
| Mass promotion, until each client has switched | 0.77, 1.14, 2.01 | A client of many quiet deployments |
| Revoking rollback | 0.30, 0.32, 0.40 | No tail |

Idle machines wait for requests. The warm-up's third window is that in which the cells form and clients connect to them. The last answer under a revoked manifest came 0.07 s after the rollback.

### Faults

The second run had 20 s of warm-up and 130 s of measurement. Times count from its start. All deployments were promoted at 20 s. Zone c, with a third of the stores and 8 client machines, was cut off from 28 to 46 s.
Its 51 machines had confirmed the cut at 32.6 s, and the revoking rollback began at 33.5 s. At 110 s six stores were killed, one of them a voter, and at 130 s the registry's leader.

| | |
|---|---|
| The last answer under a revoked manifest | 2.77 s after the acknowledgement; the limit is 5 s |
| History check of two callers, one in zone c | 359,664 calls, no violation |
| Failed reads outside zone c | **1,270**, in four processes, from 36 to 44 s: [client-subscribes-in-cut-zone](bugs/client-subscribes-in-cut-zone.md) |
| Failed reads in zone c | 49,052: all during the cut, and 15 five seconds after it |
| p99 outside zone c | 9.2 to 15.9 ms from 20 to 60 s, and 8.0 to 8.6 ms afterwards, also through the kills |
| Rows saved | **99.84%** (target 99.9%). 203 writes were refused in the first two seconds of the cut, and none at the kills. |

## What stands in the way

- **The first seconds** of a process on a machine without idle CPU. The client takes its own delay for the stores' queue.
- **Dropping sources** still makes replicas refuse reads for a moment. All cells do it in the same second, and a forwarder's pause delays its whole group. Staggering the cells was not tried.
- **Refused writes.** The cut delayed writes by up to 3 s, and a client refuses asynchronous pushes once a shard's queue would take an eighth of `writeTimeout`, here 1.25 s. The benchmark does not repeat them.
