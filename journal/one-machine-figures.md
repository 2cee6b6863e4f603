# The figures on one machine, and two reverts

All runs used a virtual machine with 32 AMD EPYC vCPUs. *Wait* is the time for which its vCPUs waited for the host, in seconds per invocation. No answer was wrong.

## Dense reads against 0.1.0

`bench --workload dense.yaml --warmup 25 --duration 20 --rate 250000,1200000`. The first two columns alternated; the others are one run each, on a second machine. No read or write failed.
The first window has the mass promotion and rollback, which revokes only in the newer commits.

| | `046ec18` | `9aca3c21` | Without times for hot rows | Also hedging at twice p95 |
|---|---|---|---|---|
| Wait | 121, 4, 8 | 8, 4, 11 | 61 | 15 |
| 250,000/s: p99 of the first window, ms | 2.1, 1.6, 1.7 | 2.6, 2.4, 2.9 | 3.1 | 3.1 |
| Of the second | 3.1, 1.4, 1.5 | 1.7, 1.6, 1.7 | 2.2 | 1.6 |
| Server CPU per vector, µs | 35.0 to 35.3 | 36.0 to 36.2 | 34.9 | 35.5 |
| Write p50; p99, ms | 10 to 12; 25 to 32 | 18 to 21; 95 to 101 | 12; 49 | 11; 37 |
| 1,200,000/s: p99 of the first window, ms | 6.8, 3.1, 3.4 | 34, 15, 64 | 41 | 19 |
| Of the second | 4.7, 3.2, 2.7 | 23, 6.0, 21 | 20 | 4.8 |
| Messages per vector | 1.01 | 1.13 to 1.14 | 1.11 | 1.02 |
| Server CPU per vector, µs | 8.3 | 8.9 to 9.1 | 8.9 | 8.7 |
| Write p50; p99, ms | 12 to 14; 24 to 42 | 30 to 40; 113 to 217 | 17; 116 | 13; 122 |

Two changes that were each made for another load cost this one, and `37122c84` reverts both. Visibility times for small shards with hot rows (`f2f311bf`) doubled the write latency. The hedge at p95 (`1a1939fc`) had gained 2 ms on one-core
machines, but added a tenth to the messages of servers near saturation. The attribution rests on one run each. What remains at 1,200,000 vectors/s, the window of the revoking rollback and the write tail, was not profiled.

## Incomplete runs

All three are of `94810edc`, before the reverts, and reached a timeout that I had set too short.

| Run | Wait | Result |
|---|---|---|
| Rolling restart under `sparse.yaml` | 7 | Only the last windows were kept: p99 of 1.1 to 6.3 ms over 14 s, which include the last store's restart. A store took 11 to 14 s. The timeout then ended all processes, and 43% of that window's reads failed. |
| 4M entities | 1,155 | The run had passed; its write latency and memory were lost. |
| Capacity search, dense | 240 | Two probes failed at 600,000 vectors/s, and a later full run passed at 659,000. It never reached the limit or Valkey. The search with TLS was not started. |

## Figures of 0.1.0 that were not measured again

What follows is the performance page of 0.1.0. Its rows on write p99, replace and retention come from later commits, before each value was stored once.

The figures come from `genlock bench` ([method](../docs/internals/benchmarking.md)) without TLS, on virtual machines with 32 AMD EPYC vCPUs: 3 registry and 6
store nodes on 12 of them, and the clients on 20. Unless stated, 100,000 rows/s are written, a definition changes every 15 s, and all 1,200
deployments are promoted and rolled back once per run. Every answer is checked, and none was wrong.

**Other tenants of a host can halve a figure**, so compare only figures from the same run. A *steady* VM has priority on its host, and a *shared*
one does not. *Reduced* means 300,000 customers instead of 950,000. A figure without a range is one run. Bold figures miss their target.

### Reads beside Valkey

Capacity searches on steady hosts, with the full data set and runs of 60 s. Each search of Valkey directly followed Genlock's. Valkey has no rollouts,
generation checks, disk writes or read-after-write guarantee.

| Capacity, one figure per search | Genlock | Valkey Cluster | Ratio | Target |
|---|---|---|---|---|
| Dense, vectors/s | 1,666,000; 1,680,000; 1,401,000 | 648,000; 642,000; unfinished | **2.57; 2.62** | 3, and 1,000,000 |
| Sparse, vectors/s | 389,000; 225,000 | 208,000; 272,000 | **1.87; 0.83** | 2 |
| Ranking of 100, candidates/s | 7,263,000; 6,602,000 | 3,273,000; 3,926,000 | **2.22; 1.68** | 3 |
| Ranking of 500, candidates/s | 7,920,000 | 5,091,000 | **1.56** | 3 |

The vCPUs waited 164 s for the host during the third dense search, and 366 s during the second sparse pair, against 19 to 94 s in the others.

| At capacity | System | p50, ms | Worst-window p99, ms | p99.9, ms | Messages per vector | CPU per vector, server and client, µs |
|---|---|---|---|---|---|---|
| Dense | Genlock | 1.1 to 1.2 | 7.8 to 9.2 | 14 to 16 | 1.01 to 1.02 | 6.0 to 7.2, 9.9 to 11.3 |
| | Valkey | 1.4 | 5.4 to 8.9 | 10 to 11 | 2.73 | 18.5 to 18.6, 26 |
| Sparse | Genlock | 0.4 to 0.7 | 7.8 to 10.0 | 13 to 15 | 1.03 to 1.05 | 29 to 43, 35 to 50 |
| | Valkey | 3.1 to 3.6 | 9.4 to 9.9 | 12 | 2.73 | 44 to 57, 54 to 66 |
| Ranking of 100 | Genlock | 0.9 to 1.1 | 5.1 to 9.1 | 8 to 18 | 0.01 | 1.0 to 1.1, 2.4 to 2.5 |
| | Valkey | 1.4 to 1.5 | 7.1 to 8.5 | 12 | 0.04 | 2.8 to 3.2, 3.4 to 3.7 |
| Ranking of 500 | Genlock | 1.9 | 7.4 | 11 | Under 0.01 | 0.7, 1.9 |
| | Valkey | 2.4 | 8.4 | 12 | 0.01 | 1.8, 2.2 |

Server CPU includes the writes, which take about 3 of the 12 CPUs, and client CPU includes generating and checking the load. Both fall as the rate
rises, because more frames share a system call. At dense capacity the servers take **2.5 to 3 times** a read's
[roofline](roofline.md) of 2.4 µs, writes included.

The load process, which checks every feature, limits Genlock's dense and ranking capacities. A sparse read needs its own system calls, and its
tail grows with rollouts and with any time that the host takes.

```sh
search="--warmup 30 --find-capacity --peer valkey"
./genlock bench --workload dense.yaml --rate 600000 $search
./genlock bench --workload sparse.yaml --rate 150000 $search
./genlock bench --workload ranking.yaml --rate 2000000 $search   # and --set reads.vectors_per_call=500
```

### The baseline

The baseline, commit 685cd36, alternated with the dense searches on the same machine. It ran reduced, for 10 s at one rate, without the mass rollout.

| Commit | Vectors/s | p50, ms | Worst-window p99, ms | Server CPU per vector, µs | Write p99, ms |
|---|---|---|---|---|---|
| 685cd36 | 900,000 | 7 to 638 | **67, 215 and infinite** | 10.4 to 10.9 | 236 to 3,742 |
| b9ac7ae | 1,401,000 to 1,680,000 | 1.1 to 1.2 | 7.8 to 9.2 | 6.0 to 7.2 | 36 to 44 |

Each commit used its own benchmark, so part of the difference comes from the load generator and from giving each server its own CPUs.

### Other shapes

Shared host, 12 client CPUs, at most 59,000 entities and no rollouts; two runs of 10 s each.

| Change to `dense.yaml` | Vectors/s, rows/s | p99, ms | CPU per vector, server and client, µs |
|---|---|---|---|
| None: 80 features | 250,000, 100,000 | 1.1 to 1.4 | 30 to 31, 30 |
| 8 features | 250,000, 100,000 | 0.8 to 0.9 | 27 to 28, 29 |
| 800 features | 100,000, 10,000 | 0.6 to 0.8 | 41 to 44, 61 to 62 |
| Two rows of 4 KiB per vector | 100,000, 10,000 | 2.3 to 2.6 | 52 to 53, 58 to 59 |
| One customer in 92% of the reads, and one zone in all | 250,000, 100,000 | 3.3 to 3.5 | 28 to 30, 27 |
| 24 store nodes on the same 12 CPUs; 215,000 entities, steady host, three runs of 20 s | 100,000, 20,000 | 2.6 to 2.9, with 1.01 messages per vector | 86 to 89, 76 to 78 |

With 40M entities in one view, 250,000 vectors/s had p99 of 1.1 to 1.5 ms. [Python](../docs/python.md) has the gateway's times by request
size, and [Security](../docs/security.md) the cost of TLS.

### Writes, loads and rollouts

Shared host with 8 to 12 client CPUs, unless stated. Only the rows on write p99, replace and retention were measured with the present write path.

| Measure | Target | Result |
|---|---|---|
| Source rows/s with two generations | 500,000 | **470,000** to 515,000 of 500,000 offered, in three runs of 20 s (reduced, steady host). That saturates the stores: write p99 exceeds 1 s, and some calls fail with `OVERLOADED`. Beside them, 100,000 vectors/s had p99 of 6.2 to 9.5 ms. |
| Write p99 at 100,000 rows/s | 25 ms | **157 ms** under 250,000 vectors/s (steady host, one run of 30 s), where commit 046ec18 has 28 to 29 ms. The cause is not isolated. Views with string expressions are now evaluated on workers. |
| Backfill of 40M rows under 250,000 vectors/s | 60 s, read p99 10 ms | 45.4 s, with read p99 of 3.7 ms. Write p99 rises to 176 ms. |
| Replace of 40M rows of 4 columns; its rollback from disk | 500,000 rows/s; 60 s; read p99 10 ms | 528,000 rows/s; 51.6 s; read p99 of at most 3.8 ms and no failed read, under 50,000 vectors/s and 20,000 rows/s (steady host, one run). Write p99 rises to 246 ms. |
| 50,000 new keys/s with a retention of 30 s, on 3 stores | Flat for 20 minutes | Tables 774 to 779 MiB and disks 1.1 to 1.8 GiB over 21 minutes (`harness.storage.RetentionBenchmark 50000 30 21`, one run) |
| Parquet load of 40M rows | 500,000 rows/s | Met; see [Loading](../docs/loading.md) |
| Rollback of 1,200 deployments | Acknowledged in 1 s | 0.09 to 0.11 s, with no failed read (1) |
| Store CPU in the window of that promotion and rollback | Within 10% of the others | From 2% less to 8% more (1) |
| p99 in that window | Within 10% | **3 to 50% higher**, which is at most 1.1 ms (1) |
| Memory per row and replica | Values + 32 bytes | 87 bytes for encoded rows that average 69 with their key |
| Restart of a node with 50M rows under 250,000 vectors/s | 30 s, no spike | A reader of all its shards after 26.0 s; from the kill on, no 2 s window had p99 above 3.6 ms (warm page cache). [Storage](../docs/internals/storage.md) has the worst case. |

(1) Steady host, six runs at 250,000 and 600,000 vectors/s, before commit fe7cf5d.

```sh
reduced="--set entities.customer.key_count=300000"
./genlock bench --workload dense.yaml $reduced --warmup 25 --duration 20 --rate 100000,100000 --set rollouts.mass_promotion=false \
  --set writes.rows_per_second=500000 --set writes.generation_count=2 --set writes.client_count=5
./genlock bench --workload dense.yaml --duration 30
./genlock bench --workload replace.yaml --fault replace --rate 50000 --set writes.rows_per_second=20000
./genlock bench --workload backfill.yaml --check-history
./genlock bench --workload dense.yaml $reduced --set rollouts.interval_seconds=0 --check-history --warmup 25 --duration 30 --rate 250000,600000
./genlock bench --workload restart.yaml --duration 50 --warmup 10 --fault restart
```

### Faults and overload

Shared host with 12 client CPUs, reduced, one window of 10 s per fault. Every read succeeded. In `hot-key.yaml` every vector includes one row that is
written continuously, and the fault hits that row's primary. That workload passes at about 600,000 vectors/s when the host is quiet. Both rates are about 60% of capacity.

| Fault | Dense at 1,000,000 vectors/s: p99, longest write | `hot-key.yaml` at 360,000 |
|---|---|---|
| None | 4.6 ms | 5.6 ms |
| A store node killed | 9.6 ms, **1.50 s** | **14.2 ms**, 1.25 s |
| A store node paused | 8.5 ms, **1.66 s** | **11.5 ms**, 1.23 s |
| A store node cut off from everything | **21.8 ms**, 1.45 s | 5.8 ms, 1.25 s |
| A store node cut off from the other servers | **15.7 ms** (2) | |
| The registry leader killed | 6.3 ms, 0.07 s | |

(2) The longest write was 1.1 to 1.3 s in three runs of `small.yaml`. It has not been measured at this rate with the present failure detector.

Three stores on 3 CPUs had a capacity of 289,000 vectors/s in runs of 10 s. Offered three times that, they answered 605,000 and 819,000 in two runs, and every write.
Their memory grew by at most 73 MiB, and latency recovered in 0.25 s. Clients [shed the excess](../docs/overload.md).
When the network is the bottleneck, [store nodes throttle reads and writes](../docs/capacity.md).

```sh
short="$reduced --set rollouts.mass_promotion=false --warmup 25 --duration 10"
./genlock bench --workload dense.yaml $short --rate 1000000 --fault none,kill,pause,cut_off,isolate,kill_registry_leader
./genlock bench --workload hot-key.yaml $short --rate 360000 --fault none,kill,pause,cut_off
taskset -c 0-23 ./genlock bench --workload dense.yaml --set entities.customer.key_count=100000 --set cluster.server_core_fraction=0.125 \
  --set cluster.store_node_count=3 --set writes.rows_per_second=25000 --set rollouts.mass_promotion=false \
  --duration 10 --rate 150000 --find-capacity --fault overload
```

The profiles and the options that were tried are in the journal: [reads](read-batching.md), [CPU sharing](cpu-sharing.md),
[writes](write-path.md), [rollouts](rollout-cost.md), [faults](fault-latency.md) and [hot keys](witnessed-commit.md).

## After both reverts, alternated with 0.1.0

`dense.yaml` with 300,000 customers and no mass rollout, `--warmup 15 --duration 10`, three runs each on one machine. No answer was wrong.

| Vectors/s | Commit | Read p99, ms | Write p99, ms | Server CPU per vector, µs |
|---|---|---|---|---|
| 250,000 | 046ec18 | 1.5 to 2.3 | 21 to 25 | 34.8 to 36.6 |
| | e5a49d30 | 2.2 to 2.6 | 25 to 35 | 35.8 to 36.4 |
| 1,200,000 | 046ec18 | 2.7 to 3.5 | 22 to 24 | 8.1 to 8.2 |
| | e5a49d30 | 5.0 to 11.7 | 32 to 61 | 8.5 to 8.7 |

The mass rollout is therefore not the whole regression near saturation. The rest has not been profiled.
