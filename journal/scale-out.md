# Scale-out on small machines

The first runs used cloud VMs with 1 core and 4 GiB for store nodes and clients, and 2 cores for registry nodes. Their traffic passes through tunnels that
use the same core, and their processors differ by up to 2x. A bare TCP round trip between six idle pairs had p50 1.1 to 2.8 ms and p99 2.4 to 5.0 ms; an
fdatasync had p50 0.8 to 1.2 ms. Half of the 10 ms budget is therefore gone before Genlock does anything. `capacity-of-0.1.0.md` has the current figures.

## JVM options for one core

The first run (6 stores, 6 clients, one key per vector, rollouts on) failed at every rate: p99 was 17 ms at 1,000 vectors/s per store. I first
suspected the disk, because writes had p99 166 ms, but fdatasync's p99 was under 5 ms. The C2 compiler had used 10.5 s of the only core in 90 s, more than
the read and protocol threads each. A first touch of a page also cost about 20 µs, and class loading caused full collections of 30 to 56 ms.

With a lower compiler priority, a pre-touched heap, a 32 MiB young generation and no rollouts, the same rate had p99 7.9 ms once warm. These changed
together, so their separate gains are unknown, and part of the gain is the absence of rollouts. With rollouts, no run on one core met 10 ms.

## The curve, twice

| Stores | Shards | p99 at 500, 750, 1,000, 1,500 vectors/s per store |
|---|---|---|
| 6 | 12 | 8.4, 6.9, 6.6 to 10.8, 8.8 ms |
| 24, first run | 11 | 6.2, 6.7, 7.8 to 11.2, 20.8 ms |
| 24 | 48 | 8.7, 10.5, 10.4 to 12.1, 22.9 ms |
| 96, first run | 45 | 9.8, 16.5, 46 to 56, 89 ms |
| 96 | 192 | 7.7, 10.7, 34 to 47, 71 ms |

In the first run the automatic reshard shrank the idle keyspace between the load and the traffic (48 to 11 and 192 to 45 shards, each in about 8.5 s, with
no wrong answer afterwards). At 96 nodes that left one or two replicas per node, so I blamed the imbalance and delayed shrinking by a day. That helped a
little at 96 and not at all at 24: the guess explained only a small part.

What remains fits the slowest machines setting p99. The median stays at 1.9 ms up to 1,000 vectors/s per store at every size, and all sizes carry
12,000 vectors/s per store once queues let frames share packets. One saturated machine in 96 holds 1% of the reads. I did not profile those machines, so this is an
inference. A client that weighs readers by their measured latency is the next thing to try.

## Many caches

Each entry costs its primary three messages per peer. A shard with 48 readers would need about 29,000 messages/s at 200 entries/s, against the 1,000 to 2,500
that these machines sustain. A shard with more than 6 peers now waits 1 ms per additional peer between entries. This was calculated, not measured.
The threshold for a hot shard fell from 5,000 to 500 keys/s per reader, since 5,000 is beyond such a machine.

## Rehearsal at 96 stores and 576 client processes

The full 600 views and 1,200 deployments with 1M entities loaded in 2 minutes. At 6,000 and 12,000 vectors/s (3.8 to 3.9 messages each) every measured read
succeeded, with window p99 from 15 to 275 ms. The worst windows held the mass promotion, when six JVMs on one core all swap models. It reached 99% of the
clients in 0.48 and 0.94 s, and the rollback in 0.45 and 0.68 s. Some reads timed out in the warm-ups, once naming the three nodes of one replica set; I did
not find the cause.

## Changing the cluster under load

| Change | Load | Failed reads | Window p99 | Windows without a change |
|---|---|---|---|---|
| Restart of 6 stores and 3 registry nodes in turn | 3,000/s | 0 | 9.1 to 13.5 ms | 6.7 to 9.6 ms |
| 3 to 6 stores | 2,000/s | 0 | 21.3, 16.7 ms | 6.3 to 13.8 ms |
| Drain of one of 6 | 2,000/s | 0 | 6.5 to 8.3 ms | the same run |

A joining node runs cold code on its only core, which is the likely cause of the two misses. A run that doubled 12 stores to 24 moved half of the shards in
about 5 s, but its load processes had started before the set-up ended, so it has no latency figures.

## Before 1,000 machines

Reading the code with 480 nodes in mind found these costs. The sizes are calculated, and no change was measured by itself.

| Cost | Change |
|---|---|
| A poll made 288,000 source reports arrive at once on the loop that grants leases | At most 48 status requests in flight; the interval grows with the size |
| Every status call and rollout fetched all routes, and status also all tables | Ask only for what the call names |
| Each node repeated 600 completed backfills every second until the loads were sealed | At most 50,000 reports a second in all, with jitter |
| A large delta was sent again for each lease request made while it was in transit | Omit it for 2 s |
| Hot shards all put their caches on the nodes with the least memory in use; a scripted-node test showed it | Choose by read rate |

## 1,000 machines, 480 small stores

At commit e36c912, with 500 client machines, 3,000 processes, 1M entities and 10,000 rows/s, success was 85% at 30,000 vectors/s and 36% at 250,000. With 500
processes at 6,000 vectors/s it was 99.64%, with p99 28 to 48 ms and 4.0 messages per vector. The checker's final calls never ended, because a shard had no reader.

The run missed its target by far. I expected the registry to break, and it did not: it registered 480 stores in
under 15 s, kept its leader until that was killed, and had a longest collection pause of 247 ms. Sealing 600 loads took 87 s, since each asks every node.

I took 30,000 vectors/s, 62 per store, for a low rate. It already failed 15% of the reads. All phases were scheduled in advance in one set of processes, so
the faults were injected into an overloaded cluster, and say little about a healthy one. There was time for one more run, at 6,000 vectors/s from 500
processes. Nothing lower, and no other split of stores and clients, was tried. The checker's operator also changed a definition or route up to
once in 0.7 s, far more often than the workload does.

The zone cut took effect over about 10 s. The registry marked its nodes failed from 16:59:12 and saw most return at 16:59:43. Open questions:

- Which shards stayed without a reader, and why. A guess: false failures had shrunk `durable` to two nodes, of which one was then killed. The rosters
  were not saved.
- Why one zone's loss failed 92% of the reads in one window. The survivors were already saturated, and had to accept new connections.
- `genlock bench merge` refused at least one result file: it could not construct a `CallStatistics` for the last rate. The table's histograms were
  added with a separate program, which read all of them.

## 100,000 simulator seeds

The idle machines ran seeds 1 to 100,000, and two failed with a stale read. In seed 5407 commits began to wait for a joining cache at index 44. The
node then replaced that replica with an empty one to become a voter. The primary kept the old wait index, and proposed it as a reader at index 44 of 46.
A joiner must now also hold the commit index. Seed 31191 passes with the same change; I did not trace it to the end.
With that fix, 85,130 of the seeds were run again, and seeds 100,001 to 115,000; none failed.

## What the first large run showed

| Symptom | Cause | Change and its evidence |
|---|---|---|
| A shard stayed unreadable | Probably its last replica was evicted, as below. The rosters were not saved, so this is a match of symptoms. | [Retained readers](failure-detection.md#the-last-replica) |
| `bench merge` refused a file | The heap was full of 3,000 workers' histograms, and the decoder blamed the file. | It adds one file at a time. With a 1 GiB heap the old code failed on the 2,999 saved files, and the new code merged them. |
| 600 seals took 87 s | One survey of all primaries per seal | Concurrent requests share a survey. 600 seals took 5 s at 48 stores; 480 stores were not tried again. |
| The mass promotion timed out | Not established. Its process shared an overloaded core. | It now has a machine of its own, and the promotion took 0.24 s. Its preparation also fetched 1,200 manifests one by one, which made it miss its start time by 27 s in a rehearsal. |

## Few large stores

With 4 messages per vector and about 500 messages/s per 1-core store, 480 stores cannot pass 60,000 vectors/s. Two messages would need about 250 caches of
each small shard, and every commit waits for all of them. So I kept the machine count and changed the split: 48 stores, each with all small keyspaces. Three
stores with 4 cores missed 10 ms at 5,000 vectors/s each (10.6 ms), and with 8 cores met it (8.2 ms).

That measurement misled me, because it had no replication to caches and 48 client machines instead of 913. I expected 48 stores to carry 250,000 vectors/s, and
they carried half.

I did not cut idle traffic: an idle store's JVM used 1 to 2% of a core. I did not bound a client's nodes further either; the first run's 6,259 connections
included tunnels, of which a store in the second run had 3,000.

## Choosing readers by round trip

Three stores, 145 processes, 15,000 vectors/s, alternating. The p99 of two windows each:

| Without | With | Without | With |
|---|---|---|---|
| 8.8, 7.1 ms | 11.2, 7.6 ms | 15.4, 11.8 ms | 8.3, 7.3 ms |

Some processes of the first run missed their start. The result is within the noise: at best it removes the bad case. I kept it because it costs nothing below
a round trip of 1 ms. It did not flatten the curve from 6 to 96 stores, but that run was spoiled by machines that paused even when idle, for a reason that I did not find.

## Replication to 47 peers

On 48 stores with 4 cores, 100,000 rows/s kept 2 cores of each store busy, and a store received about 10,000 packets/s while it served 350 reads/s.
The shards of a node already started their entries at the same instants, so that they share frames; that gain was not measured by itself.

| Interval per peer | Vectors/s | Window p99 of reads | Write p50 |
|---|---|---|---|
| 1 ms | 17,000 | 11.7 to 12.7 ms | 75 to 80 ms |
| 2 ms | 17,000, caches just completed | 15.0 and 11.6 ms | 118 ms |
| 2 ms | 40,000 | 10.0 to 11.2 ms | Not separated from the faults that followed |

Other changes to the write path came with the 2 ms, and the CPU time hardly fell, so its gain is small and uncertain, and its cost is clear. Not tried: one connection for both
directions, so that TCP acknowledgements ride on the replies, and a tree of caches.

## 1,000 machines, 48 large stores

`capacity-of-0.1.0.md` has the figures. A rehearsal on 143 machines killed two replicas of the same shards and then cut off the zone of the third. All shards
recovered, but their writes stalled until the 30 s replacement delay had passed, and 0.2 to 0.5% of all reads failed meanwhile on rows in flight. Such a shard now replaces a
voter at once. That rehearsal's history was lost before I read the checker's result.

In the large run I meant to cut the power 20 s before killing the leader, but scheduled it late, and they coincided. Open problems:

- At 250,000 vectors/s, stalled commits led to evictions, although the timeouts had been raised. An evicted store must join its 450 caches again,
  and reads needed 1.7 messages each. Clients shed almost nothing: 3,328 of 372,000 failures were `OVERLOADED`. Excluding no
  store while most of them report stalls would be the next thing to try.
- The return of the zone failed more reads than its loss. I did not trace that; the 15 stores joined all their shards at once.

[Failure detection](failure-detection.md#congestion) continues with both.

## One core again

After the large run, 6, 24 and 96 stores with 1 core had p99 of 30, 44 and 59 ms at 750 vectors/s each, on machines that paused when idle. At 6,000 vectors/s, doubling 6 stores
had a window at 16.4 ms, and a rolling restart one at 12.4 ms.

## Two cores

`capacity-of-0.1.0.md` has the figures. Doubling, draining and restarting now keep p99 below 10 ms at twice the rate. The cores and the code changed together, so the
cause is not isolated; a starting store did keep 1.2 to 1.5 cores busy for 10 s.

I expected two cores to flatten the curve, and they did so only up to 24 stores. Three observations:

- The host takes CPU time from busy machines: 19 to 31% of a 1-core store's, and up to 0.9 of a core from the worst of 96 with 2 cores. A larger cluster has more such machines.
- At 2,000 vectors/s a store process used 0.2 of a core, and its machine 0.8 to 0.9. The rest is the kernel and the tunnels.
- Throughput at saturation is not independent of the size either. The machines were equally busy at 197,000 vectors/s each in a cluster of 6, and at 65,000 in one of 96.
  Equal messages per vector are not equal packets per vector. I did not count the packets per read.

Not tried: keeping each client to one zone, which would cut its connections to a third.

Three runs were lost to load processes that were not ready at their start time. With 2 cores they need about 20 s.

## Packets per read

Six stores and three client machines with 2 cores, the workload of the curve, 15,000 vectors/s. The number of clients alternated, with 20 s of warm-up each.

| Clients | Packets per read | Busy cores of a client machine | p99 of the second window, ms | Of the first |
|---:|---|---|---|---|
| 24 | 2.04 to 2.19 | 0.78 to 0.94 | 8.5, 7.1, 6.8 | 9.3, 7.5, 5.7 |
| 384 | 2.87 to 2.90 | 0.89 to 1.01 | 9.0, 8.4, 8.2 | 21.0, 15.4, 15.8 |

A connection that is used less often than every 40 ms acknowledges each reply with a packet of its own. A client of 96 stores is in that state, so its reads
cost a third more packets than on 6. That is part of the curve's decline. The cost of more tunnel peers per machine cannot be seen on 9 machines.

### Earlier hedges

The hedge delay is twice the 95th percentile, which on this network is beyond 10 ms. I expected a shorter one to cut p99. The factor changed every 5 s in one set of processes:

| Vectors/s | p99 with 2, ms | With 0.8 |
|---:|---|---|
| 30,000 | 11.4, 12.8, 12.9, 12.1 | 11.5, 14.4, 15.1 |
| 48,000 | 18.3, 22.6, 21.4, 20.7 | 21.0, 23.0, 21.6 |
| 96,000 | 26.4, 25.3, 25.0, 23.2 | 26.6, 26.6, 23.9 |

Nor was there a gain at 6,000 or 19,200 vectors/s, where warm processes had p99 of 6.6 to 11.0 and 7.0 to 9.0 ms. The slow reads are therefore mostly slow on the client's machine,
which here carried the load of two stores. The delay is unchanged.

### UDP

Datagrams would make every read two packets at any size. A throwaway C server on one CPU answered 600 sockets over loopback, with requests of 100 bytes and replies of 650.
UDP used `recvmmsg` and `sendmmsg`. Server CPU per read in µs, three alternating runs:

| Reads/s | TCP | UDP |
|---:|---|---|
| 5,000 | 34.8, 38.6, 40.3 | 37.0, 38.7, 37.5 |
| 30,000 | 21.8, 21.2, 22.7 | 19.9, 18.7, 20.4 |
| 100,000 | 10.0, 10.0, 10.0 | 10.1, 10.7, 9.8 |

The transport hardly matters on this machine; waking a thread on another virtual CPU is the probable cost. TCP with Reno instead of BBR was the same. A tenth of the CPU and a third of the
packets do not repay a second transport with its own encryption, ports and flow control, so it was not built.

## Half of the production load

There was machine time for 154 cores for 12 minutes, so I halved the 1,000-machine layout and put 63 clients in each process. `capacity-of-0.1.0.md` has the figures.
The reads per store at which the large run collapsed now held, with no eviction, on half the cores. That is no direct comparison: each store has 23 peers instead of 47, and applies half the rows.

I had left 41 s between the loss of a store and the cut of a zone, for a replacement delay of 30 s. The leader was killed in between, and its successor began the delay again.
A follower now notes when it saw a node fail, and continues from there once the node has had 3 s to find it. Only `VoterPlacementTest` shows that; the run was not repeated.
