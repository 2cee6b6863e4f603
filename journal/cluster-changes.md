# Changing the cluster while it serves

Doubling, draining and restarting had been shown only with 366,000 rows, and a zone's return was worse than its loss for an unknown reason.
All runs here used 12 vCPUs of a machine whose other 20 were busy. `capacity-of-0.1.0.md` has the commands. No answer was wrong in any run.

## A zone returns

Fifteen stores on 8 CPUs, 900 clients on 4, 15,000 vectors/s and windows of 2 s. It reproduced without any link limit: p99 of 363, 564 and 251 ms.
Temporary counters in the client, and each thread's run and wait times every 100 ms, separated the candidates:

| Candidate | In the 3 s after the return | Verdict |
|---|---|---|
| Every roster change goes to every client | About 45,000 updates and 50 MB, at the same instants for all. They took up to 300 ms of the three client loops in 100 ms, in which 22 replies were read instead of 1,500. | The main cause |
| A change of one node resolves all shards again | 0.6 ms for an update of 550 bytes | Part of that cost |
| All clients connect at once | About 4,400 connections, whose `connect` calls took 60 ms in all | Not a cause in the clients. It was my first guess. |
| Clients use a node with only some caches | Replies doubled, but hedges explain that too. | Not separated |
| All shards join at once | For 1.3 s the stores' JIT compilers took 3 CPUs and their protocol loops 2, and the read loops waited five times as long as they ran. | What remains |

| Option | Verdict |
|---|---|
| Updates that name only the changed readers | Not built: it needs a new wire format, and saves no message. |
| Push every 100 ms | Not built: all clients would still react together, 20 times. |
| A timer that sweeps the clients at a fixed rate | Not built: writers would learn of a handover up to 1 s late. |
| **Send the net change with the client's next ping** | Chosen. Pings are already spread over 500 ms, and a refused writer pings at once. Changes that make live nodes refuse reads are still pushed. |

Alternating runs of commit 038ded8, with and without that change and the cheaper resolution, which were not measured apart. By then cached keyspaces had fewer
shards (48 in all instead of 120), which probably explains why the first row is better than the runs above. No measured read failed.

| | Worst p99 at the loss, ms | At the return, ms | Longest write, s |
|---|---|---|---|
| Push every change | 52, 35, 38 | 121, 195, 242 | 1.6, 1.7, 1.4 |
| With the ping | 21, 20, 24 | 84, 47, 22 | 3.1, 1.6, 1.5 |

In the run with 84 ms and 3.1 s the zone held the registry leader. **The return still misses 10 ms.** In these namespaces the stores could not raise their
thread priorities (`ulimit -e` was 0 and could not be raised), so 15 JIT compilers competed with the read loops as equals. Whether the priorities would remove the rest is
not known. The failed reads of the 1,000-machine run did not reproduce.

Limiting pushes to one per 100 ms was a regression that my rates did not show: a reshard's switch could reach clients 100 ms late, and reads failed at 100,000 vectors/s.
Commit 9871973 fixed it.

## Doubling with 26M rows

I expected snapshot copies and cold code to break the limit. With 32 clients they did not, although the copies kept all 8 server CPUs busy.

- The first run, at 100,000 vectors/s, had 2 s windows of up to 48 ms. The benchmark had given the first six nodes the memory of one in twelve, so there were no
  caches and 2.4 messages per vector.
- The same run showed a real limit. A node that is nearly full has no room for the second copy of a reshard even after half of its shards have moved. Six
  shards then stay on 12 nodes, with 1,792 MiB on half of them and 1,083 MiB on the others. This is not fixed.
- With room, the customers go from 6 to 24 shards. The earlier run with 366,000 rows kept 6 shards probably because its size and rates called for no more.
- By the planner's rules, a keyspace that called for 7 to 12 shards also kept 6, and so twice the load on half of the nodes; likewise 24 shards left 28 of 100 nodes empty. Such a keyspace
  now grows to a multiple of the replica sets. The cost is one more write stall of 3.5 to 4.3 s.
- A reshard made new nodes readers while they still ignored their peers to compile their transforms. One and two of six were evicted in two runs. They now
  replicate those shards at once, and none was evicted in three runs.

With 600 clients **the limit is missed** in the same places in both runs: 17 ms when the first store stops, but not the later five; 23 to 59 ms while six JVMs start
on the servers' CPUs; and one window of 54 or 116 ms during the reshard, with a customer backfill and the new nodes' caches completing. Neither the clients nor the stores
logged an allocation stall. I did not find the causes. The mass promotion alone gave 36 to 49 ms with 600 clients on 4 CPUs, so the second run had none. The first also paced its snapshots.

## From 3 to 100 nodes

One keyspace of 1.4 GiB under 5,000 vectors/s, doubled six times on 10 CPUs. The step from 48 to 96 nodes is the hard one:

| Run | Shards afterwards | Success | Worst 10 s window |
|---|---:|---:|---|
| 1, with 1.2 GiB | 192 | 89.7% | 29% succeeded |
| 2: snapshots paced; rates averaged over at least 2 s | 128 | 82.1% | 14% |
| 3: snapshots and log catch-up paced; write rates only from primaries | 48 | 91.7% | 37% |
| 4: no pacing; write rates only from primaries; the registry moved to the clients' CPUs | 48 | 100% | p99 29 ms |

The reshards of runs 1 and 2 were needless. I blamed status replies that arrive together after a stall; that was wrong, and the change was dropped. A joiner counts the
log that it replays as written rows, and the planner took the highest rate of any replica.

The failures were mostly `LEASE_EXPIRED`. Ninety-six stores at nice -10 saturate the CPUs that they share with a registry at nice 0. Run 4 supports that, but it changes the
set-up and not the product, and the host also took only 16 s from it against 138 s from run 3. **A registry node that shares saturated CPUs with store nodes can starve.**
Raising its priority was not tried, because its work during rollouts [delays reads](cpu-sharing.md#rollouts).

### Pacing copies: rejected

After each chunk of a planned move, the sender paused for four times the round trip's excess over 8 ms. It did not save run 3. In a drain over links
of 100 Mbit/s, one run each, the 2 s windows of the copy had p99 of 4.5 to 8.3 ms with it and 3.3 to 9.8 ms without; write p99 was 174 and 171 ms. Hedging probably already covers one
busy link. A fixed rate would have had to be about 2 MB/s per copy to help here.

## Not tried

- Handing over primaries and leaving the readers before a planned stop. SIGTERM is a failure that is announced, and stalls writes for 1.5 s.
- Balancing reads among few clients. Each prefers one reader of a shard at random, so 32 clients load the stores unevenly by a factor of 2.
