# What release 0.1.0 served on many machines

These runs predate relay groups, scheduled visibility and one record per row. `one-tenth-model.md` has the later ones. The VMs have 4 GiB per core, their traffic passes through
tunnels that use the same cores, and their processors differ by up to 2x. Every figure is from one run, and no answer was wrong.

## Half of the production load

With half of the stores, clients, reads and writes of the [1,000-machine run](#1000-machines), each store has the reads of the full target at 125,000 vectors/s.
**The cluster answered all of them, but at p99 of 23 to 33 ms. Only 15,000 vectors/s met 10 ms.**

| | Commit 271af12 |
|---|---|
| Servers | 24 stores with 4 cores in 3 zones, and 3 registry nodes with 2 cores |
| Clients | 1,512 readers and 24 writers, each with its own connections, in 24 processes. Each process has a machine with 2 cores; the one that also makes the rollouts has 4. |
| Workload | `dense.yaml` with 600 views, 1,200 deployments, 500,000 entities, 13.3M rows and 50,000 written rows/s; read timeout 2 s |
| Bare TCP round trip, 23 idle pairs | p50 1.9 to 4.6 ms; p99 5.9 ms for the median pair and 9.9 ms for the worst |

The caches were complete about 40 s after the first read. Each rate then ran for 20 s without rollouts, and every read succeeded.

| Vectors/s | p50 | Window p99 | Write p99 | Messages per vector | Packets/s of the median store, both ways | Its busy cores; those of a client machine |
|---:|---:|---|---:|---:|---:|---|
| 15,000 | 2.6 ms | **8.4 and 9.0 ms** | 67 ms | 1.02 | 8,800 | 1.4; 0.5 |
| 30,000 | 2.6 ms | 10.3 and 9.6 ms | 67 ms | 1.01 | 10,800 | 1.4; 0.6 |
| 62,500 | 3.0 ms | 12.0 and 10.5 ms | 71 ms | 1.01 | 15,900 | 1.7; 0.9 |
| 125,000 | 3.7 ms | 32.8 and 22.7 ms | 81 ms | 1.01 | 21,100 | 1.9; 1.2 |

**The limit is the machines' cost per packet.** The store process used 0.5 of a core at every rate, and the kernel and the tunnels the rest. A client machine with 2 cores
also exceeds 10 ms at 5,000 to 10,000 reads/s in a cluster of six stores.

One run of 150 s at 62,500 vectors/s followed, with a definition change every 15 s and the history checker's own calls and changes:

| Seconds | Phase | Success | Window p99 |
|---|---|---:|---|
| 0 to 30 | No fault | 100% | 11.0 to 16.1 ms |
| 30 to 50 | All 1,200 deployments promoted, then rolled back | 100% | 38 and 29 ms |
| 50 to 60 | No fault | 100% | 11.1 ms |
| 60 to 70 | The power of one store cut; it stays down | 100% | 15.1 ms |
| 70 to 100 | The registry leader killed and restarted | 100% | 10.7 to 12.3 ms |
| 100 to 120 | Another zone cut off: 8 stores and a registry node | 99.97% and 99.92% | 23 and 24 ms |
| 120 to 130 | The zone returns | 100% | 27 ms |
| 130 to 150 | No new fault | 100% | 11.5 ms |

The promotion reached 99% of the clients 0.31 s after the request, and the rollback after 0.21 s. The checker found no violation in 285,322 calls.

The first store's replicas had not been rebuilt when the zone was cut off, so some shards lost two of three. Writes stalled for up to 11 s, 401 write calls timed out, and 677 reads
failed; the sampled ones were for rows in flight. Every shard was fully replicated by the end.

## From 6 to 96 stores

**The target of a capacity per store within 20% is missed.** Up to 24 stores, p99 crosses 10 ms at 2,000 to 3,200 vectors/s per store. At 48 and 96
it is above 10 ms at the lowest rate that was tried. Only the CPU per vector stays within 20%.

| | Commit c686437 |
|---|---|
| Machines | Stores and clients with 2 cores; one client machine with 4 clients per store. The four smaller clusters ran together, on disjoint parts of the largest one's machines. |
| Workload | `small.yaml` with only the customer entity and no rollouts; 20,000 keys and 30 single-row writes/s per store; 20 s per rate; 1.00 to 1.04 messages per vector |
| Bare TCP round trip, 96 idle pairs | p99 6.4 ms for the median pair, over 8.5 ms for one pair in ten, and 28 ms for the worst |

Each cell has p50 and the worst window's p99, in ms. Every read succeeded unless the cell says otherwise.

| Vectors/s per store | 6 stores | 12 | 24 | 48 | 96 |
|---:|---:|---:|---:|---:|---:|
| 1,000 | 2.4, **9.1** | 2.3, **9.1** | 2.2, **8.8** | 2.5, 10.4 | 2.5, 12.6 |
| 2,000 | 2.7, 10.04 | 2.3, **8.9** | 2.2, **9.6** | 2.7, 11.7 | 2.8, 14.5 |
| 2,500 | 2.9, 10.6 | 2.3, 10.01 | 2.3, **9.6** | 2.7, 12.7 | 3.0, 16.5 |
| 3,200 | 2.9, 10.9 | 2.3, 10.3 | 2.4, 11.3 | 2.9, 14.7 | 3.2, 20.9 |
| 4,000 | 3.3, 12.2 | 2.5, 10.7 | 2.9, 15.2 | 3.2, 17.8 | 3.5, 23.5 |
| 5,000 | 3.5, 16.2 | 2.6, 14.7 | 3.2, 19.5 | 3.8, 21.5 | 4.3, 30.1 |
| 64,000 | 5.9, 40 | 8.9, 51 | 19, 108 | 39, 219; 0.2% shed | 27% shed |

These figures have no latency limit, so they are not capacities:

| | 6 stores | 12 | 24 | 48 | 96 |
|---|---:|---:|---:|---:|---:|
| Store process's CPU per vector at 2,000/s, writes included | 110 µs | 105 | 95 | 100 | 100 |
| The same for the whole store machine | 425 µs | 410 | 390 | 445 | 470 |
| Store process's CPU per answered vector at 64,000/s | 5.9 µs | 5.6 | 5.3 | 5.5 | 6.6 |
| Vectors/s answered per store, of 200,000 offered | 197,000 | 186,000 | 158,000 | 117,000 | 65,000 |
| The same for the cluster | 1.2M | 2.2M | 3.8M | 5.6M | 6.3M |

In the last two rows the load generators fell behind, and were probably the limit up to 24 stores. No store process used more than 0.6 of a core; the kernel and the tunnels used
more. One cause of the decline is that a client spreads the same rate over more connections, and a quiet connection
acknowledges each reply separately. On 6 stores, 16 times the connections took a read from [2.1 to 2.9 packets](scale-out.md#packets-per-read).

## Changing the cluster under load

These runs used [`genlock bench`](../docs/internals/benchmarking.md#faults-and-overload) on 12 vCPUs of one shared machine, 8 of them for all servers. The data is the 26M rows of `dense.yaml`, with
10,000 written rows/s and a rollout every 15 s. **No read failed. With 600 clients, restarts and doubling miss 10 ms.**

| Change | Time | Worst 10 s window's p99 in two runs, ms: 32 clients, 50,000 vectors/s | 600 clients, 20,000 vectors/s (1) | Longest write |
|---|---:|---|---|---:|
| Restart of 3 registry and 6 store nodes in turn | 132 to 149 s | 4.3, 4.1 (2) | **17.4, 17.3** | 1.5 s |
| From 6 to 12 stores, with a reshard of the customers | 133 to 142 s | 8.1, 5.9 | **116, 59** | 4.3 s |
| Drain of one of 12 | 20 to 25 s | 4.4, 5.8 | 5.7, 3.6 | 0.6 s |

(1) Without the windows of the mass promotion, which only the first run had: 36 to 49 ms. (2) The window before the change, with the mass promotion, had 10.7 and 7.2 ms.

Doubling took each store from 3.2 GiB of tables to 1.9 to 2.0 GiB, caches included. The busiest store then answered 1.4 to 2.6 times the reads of the least busy one, in samples of 2 s.
Stores that have no room for the reshard's second copy keep the 6 shards, and half of them hold twice as many as the others.

| Other changes | Result |
|---|---|
| A zone of 5 of 15 stores is cut off for 20 s; 1M rows, 900 clients, 15,000 vectors/s; three runs without raised thread priorities | No read failed. The worst 2 s window had p99 of **20 to 24 ms** at the loss, and **22 to 84 ms** at the return. |
| A keyspace of 1.4 GiB grows from 3 to 100 stores on 10 CPUs, in six steps at 5,000 vectors/s | It ends with 48 shards and one or two replicas on every store. With the registry on other CPUs no read failed, and the worst window had p99 **29 ms**. On the same CPUs the registry starved between 48 and 96 stores, and **8% of that step's reads failed**. |
| Doubling 6 stores, a drain and a rolling restart on cloud VMs with 2 cores; 366,000 rows, 12,000 vectors/s, commit 2195eb9 | No read failed, and window p99 was at most 8.6 ms. |

The [journal](cluster-changes.md) has the causes that are known.

```sh
bench="taskset -c 0-11 ./genlock bench"
GENLOCK_JAVA_OPTS="-Xms4g -Xmx4g" $bench --workload dense.yaml --rate 50000 --set writes.rows_per_second=10000 --set cluster.server_core_fraction=0.67 \
  --warmup 45 --duration 30 --server-jvm-option=-Xmx768m --fault rolling_restart,double_stores,drain   # 54 GiB of memory, 35 GiB of disk
small="--workload small.yaml --set rollouts.interval_seconds=0 --set rollouts.mass_promotion=false"
$bench $small --rate 15000 --set reads.client_count=900 --set cluster.store_node_count=15 --set cluster.server_core_fraction=0.67 \
  --set entities.customer.key_count=300000 --set entities.courier.key_count=20000 --set entities.restaurant.key_count=10000 \
  --set entities.zone.key_count=1000 --set writes.rows_per_second=2000 --set writes.rows_per_call=100 \
  --set measurement.window_seconds=2 --warmup 42 --duration 18 --fault cut_off_zone
$bench $small --rate 5000 --set reads.client_count=32 --set cluster.server_core_fraction=0.84 --set reads.candidate_entity=customer \
  --set entities.customer.key_count=2800000 --set entities.courier=null --set entities.restaurant=null --set entities.zone=null \
  --server-jvm-option=-Xmx160m --server-jvm-option=-XX:TieredStopAtLevel=1 --warmup 15 --duration 10 \
  --fault double_stores,double_stores,double_stores,double_stores,double_stores,double_stores
```

## Overload

Store nodes [throttle reads and writes on a saturated network](../docs/internals/flow-control.md#a-saturated-network). These runs have six stores, each capped at 8 Mbit/s with a queue
of 2 s, and 900 clients with a read timeout of 2 s, all on 5 cores of a shared machine. The normal load is 1,000 vectors/s and 500 rows/s. Ranges cover three runs.

| Offered | Answered vectors/s | Saved rows/s | Latency | Evictions |
|---|---:|---:|---|---:|
| 15,000 vectors/s for 16 s | 4,700 to 5,200 | All | The longest write takes 2.5 to 2.9 s | 0 |
| 30,000 rows/s for 24 s | All | 2,400 to 2,600 | Reads have p50 11 to 13 ms and p99 75 ms | 0 |

```sh
options="--workload capped.yaml --server-jvm-option=-XX:TieredStopAtLevel=1"
export GENLOCK_JAVA_OPTS="-Xmx4g -XX:ActiveProcessorCount=3"
./genlock bench $options --rate 1000,15000 --duration 16
./genlock bench $options --set writes.rows_per_second=30000 --set writes.rows_per_call=100 --duration 24
```

The excess fails with `OVERLOADED`; up to 5 write calls in a run timed out instead. The start of an overload is worse than these means. In the first 2 s
window of the read overload, 3 to 4% of the reads succeed, against about 40% later. The write overload reaches its steady rate, about 3,100 rows/s, 18 s after the cap begins.
Throttling has not been measured on capped links between real machines. The [journal](overload.md) compares it with its predecessor.

## 1,000 machines

This run used commit 05efa01 and has not been repeated. It predates the present commit protocol, overload handling and [cheaper caches](cache-fan-out.md).

**The target of 250,000 vectors/s at p99 < 10 ms was missed.** With 100,000 written rows/s the cluster answered all of 125,000 vectors/s at
p99 15 ms, and no rate met 10 ms. Without those writes, 125,000 vectors/s passed at p99 8 ms.

| | Commit 05efa01 |
|---|---|
| Stores | 48 in 3 zones, with **8 cores** each. They are few and large so that [one node answers a vector](../docs/internals/registry.md#shard-counts-and-caches). |
| Registry | 5 with 2 cores |
| Reading clients | 3,000 processes: 2,999 on 913 machines with 1 core, without the optimizing compiler, and one that also made the rollouts |
| Others | 32 writers with 1 core; 2 larger machines for the set-up, that process and the history checker |
| Workload | `dense.yaml` with 600 views, 1,200 deployments and 6M entities; read timeout 2 s |
| Set-up | 159M rows loaded in 136 s, 600 loads sealed in 5 s, caches complete within 2 minutes. Each store used 5.9 GiB; caches are added up to 7.5 GiB. |
| Bare TCP round trip, 364 pairs of an idle client and a store | For the median pair p50 2.8 ms and **p99 8.1 ms**; one pair in ten had p99 over 13 ms |

### Rates

Each rate ran for 30 s, in this order, without the workload's rollouts. The history checker made about 670 reads/s, 130 writes/s and frequent
changes of its own definitions throughout.

| Offered vectors/s | Offered and saved rows/s | Success | p50 | Window p99 | Messages per vector | Busy cores of the median store |
|---:|---|---:|---:|---|---:|---:|
| 60,000 | 100,000; all | 100% | 3.5 ms | 13.2 to 16.5 ms | 1.02 | 2.6 |
| 125,000 | 100,000; all | 100% | 3.5 ms | 14.9 to 15.1 ms | 1.03 | 2.9 |
| 250,000 | 100,000; **300** | 95.0% | 16 ms | Infinite | 1.73 | 3.6 |
| 250,000, still recovering | None | 99.995% | 3.6 ms | 528, 243, then 26 ms | 1.11 | 2.5 |
| 125,000 | None | 100% | 2.7 ms | 7.7 to 8.3 ms | 1.00 | 1.6 |

Writes had p50 108 ms and p99 157 ms at 125,000 vectors/s.

**The limit on latency** is the network and the writes together. One round trip takes most of the 10 ms, and up to 3% of the reads need a second
message, as for a row that is being written.

**The limit on the rate** was probably a store's packets, of which replication to 47 peers took a large share. At 250,000 vectors/s the tunnel
process used 0.8 of a core on the median store, and over half of the cores were idle. Commits then stalled, and the registry evicted 15 healthy
stores 30 times in 90 s. The cluster recovered by itself.

### Rollouts and faults

One run of 200 s at 125,000 vectors/s and 100,000 rows/s, with a definition change every 15 s. The figures cover the 2,859 reading processes that were not killed.

| Seconds | Phase | Success | Window p99 |
|---|---|---:|---|
| 0 to 40 | No fault | 100% | 12.3 to 19.9 ms |
| 40 to 60 | All 1,200 deployments promoted, then rolled back | 100% | 15.1 and 15.8 ms |
| 60 to 90 | No fault | 100% | 16.0 to 16.5 ms |
| 90 to 100 | The registry leader killed, and within 8 s the power of 5% of the machines cut: 3 stores, left down, and 47 clients | 100% | 36 ms |
| 100 to 150 | The leader restarted; the lost replicas rebuilt | 100% | 18 to 50 ms |
| 150 to 170 | The servers of one zone cut off: 15 stores and 2 registry nodes, one of them the leader | 99.28%, then 100% | 574 and 77 ms |
| 170 to 190 | The zone returns | 99.57% and 99.12% | 907 and 1,827 ms |
| 190 to 200 | No new fault | 100% | 45 ms |

The cut and its end each took up to 18 s to reach all machines. The promotion reached 99% of the clients 0.75 s after the request, and the rollback
after 0.25 s. Of the writes, 0.5% timed out. Two minutes after the zone returned, every shard was fully replicated on the remaining 45 stores.

The history checker found no violation in 975,841 calls, which span both runs, and its final calls succeeded. It checks the 5 s bound on older epochs for its
own promotions and rollbacks, not for those of the 1,200 deployments.

## Larger stores

These figures are from the preparation of the 1,000-machine run.

| Cores per store | p99 at 2,500, 5,000 and 10,000 vectors/s per store, with 3 stores and no writes |
|---|---|
| 4 | 8.3, 10.6 and 19.0 ms |
| 8 | 8.3, 8.2 and 12.3 ms |
