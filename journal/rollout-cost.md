# What rollouts cost reads

Two targets were missed. The window with a promotion and rollback of 1,200 deployments had a p99 up to 40% above the others, against a
limit of 10%. A backfill of 40M rows took 52 and 64 s, against a limit of 60 s.

*Shared* runs had 12 server and 12 client CPUs of a machine with other work on it, and ran once. *Quiet* runs had a 32-vCPU AMD EPYC
machine to themselves, and used `--check-history`.

## Mass rollback

Windows of 1 s, CPU time per thread, JIT logs and profiles showed three costs.

| Where | Cost of one mass change | Change |
|---|---|---|
| The client loop with the quiet deployments | 100 to 130 ms of work within 250 ms: decoding routes and binding readers | Routes are resolved at about 1,000 a second while the client reads; closed readers share one message |
| Store protocol loops | Up to about 0.5 CPU-seconds over six nodes: all routes rebuilt, a definition hashed per sampled shard, all routes listed per status | Unchanged routes are kept, the fingerprint is reused, and sampling runs in short tasks |
| JIT compilers | 1 to 2 CPUs on the stores and up to 0.8 on the registry for about a second, on CPUs that were 95% busy | The registry of a local cluster has no optimizing compiler; nothing for the stores |

The registry also computed every pin for each status poll, and rehashed routes that had not changed. Both were removed. The server
changes were seen in profiles, and not timed by themselves.

The first guess was that clients did not matter, because their total work is small. That was wrong when a loop is nearly saturated: its
backlog then lasted for seconds. p99 of the worst second around each mass change, on shared CPUs:

| Variant | Load | p99, ms |
|---|---|---|
| Server changes only | 250,000 vectors/s, 32 clients | 73, 108, 21, 63 |
| The same, with compiler threads at nice 15 | The same | 45, 65, 12, 47 |
| Server changes and paced routes | 220,000 vectors/s, 27 clients | 11, 11, 12, 9 |

The last row also has less load on the busiest loops, so it does not isolate the pacing. The compiler priority did not help the windows of
single definition changes, and was not adopted.

Quiet runs at `76907ae`, alternating, with 300,000 customers and no periodic changes. Each cell has the window of the promotion and
rollback, then the mean of the two others.

| Vectors/s | Variant | p99, ms | Store CPUs |
|---|---|---|---|
| 250,000 | As committed | 3.20 / 2.14, 2.41 / 2.10, 2.38 / 2.31 | 5.95 / 5.50, 5.88 / 5.62, 6.25 / 5.85 |
| | No pacing, registry with C2 | 7.19 / 3.04 (1), 2.98 / 2.17, 2.65 / 2.16 | 7.15 / 6.62, 6.20 / 5.78, 5.97 / 5.76 |
| 600,000 | As committed | 2.70 / 2.36, 2.43 / 2.28, 3.06 / 2.30 | 7.08 / 7.25, 7.16 / 6.99, 7.41 / 7.21 |
| | No pacing, registry with C2 | 4.62 / 3.62 (1), 2.49 / 2.24, 2.73 / 2.78 | 7.84 / 7.88, 6.98 / 6.84, 7.15 / 7.23 |

(1) The vCPUs waited 291 s for the host in this run, against at most 20 s in the others.

Store CPU is within 10% in every run. **p99 is within 10% in only two of six**: it is 3 to 50% higher, or at most 1.1 ms. With idle CPU on
the clients, the pacing and the registry's compiler make no difference that these runs can show. They are kept for saturated loops and
CPUs. The pacing costs a reading process about 1 ms per reader that it opens in a burst. The likely remainder is the stores' JIT work,
which is largest in a process's first mass change, the one at 250,000 vectors/s. The history check's own rollouts are in every window.

## Backfill

A profile of 20M rows on shared CPUs gave about 2 µs per row: 0.63 to scan and transform, about 0.35 on each replica to apply, and the
rest for page faults and the log. The protocol loops were 40% busy, yet the backfill took 44 s. Each entry held one page of about 1,000
rows, so the commit latency set the rate, and cheaper rows would have gained nothing. The cost per row was therefore left alone.

`BackfillPacer` gives backfills a share of the loop's time, and an entry takes up to 8 pages. The share starts at 1/32, so that the small
backfills of ordinary changes stay light. That start was not compared with a constant share.

| Variant | Run | Backfill, s | Worst read p99, ms | Write p99, ms |
|---|---|---|---|---|
| One page per entry | Shared, 20M rows | 43.8 | 3.9 | 301 |
| Share 1/6, 4 ms of credit | Shared, 20M rows | 31.5 | 3.6 | 436 |
| One page per entry, `ff2e02a` | Quiet, 40M rows | 71.3, 68.6, 62.2 | 3.7, 7.2, 3.4 | 124, 126, 121 |
| Share 1/5, 16 ms of credit, `c5f2833` | Quiet, alternating with the row above | 38.9, 40.9, 39.8 | 3.2, 3.6, 3.0 | 396, 526, 471 |
| The same at `76907ae`, with a new read and write path | Quiet | 38.8 | 5.4 | 430 |
| The same, one node killed about 12 s into the backfill | Quiet | 37.7 | 2.9 | 759 |

The price is write latency during a large backfill, nearly four times as high. Its cause was not isolated; the six nodes share one disk.
A lower share would trade the two again.

Each quiet run of `c5f2833` and later refused 12 or 13 early promotions. In the run with the kill, 0.0018% of one window's reads timed out. On
shared CPUs, at `c5f2833`, the same run took 53.3 s and 0.022% timed out, which is above the benchmark's limit. Both were reported as
failed also because the workload's second change, which came while the node recovered, did not fit in memory.

**The history check found a defect.** In all six alternating runs its operator stopped, and the local run's history showed why: a
definition was refused with `INSUFFICIENT_MEMORY`. The rows of a running backfill were counted as used and as reserved, which blocked
every other backfill and load. Since `76907ae` the leader credits the written rows in its memory report, which leaves the state machine
and its log unchanged. The two runs at that commit had no violation in 118,412 and 156,136 calls.

## A slow load under TLS

One load of 5M Parquet rows under TLS and reads had taken 108 s. It could not be reproduced. With TLS and a source of 10 columns:

| Machine | Idle cluster | Under reads and writes |
|---|---|---|
| Quiet, 6 store nodes, 50,000 vectors/s | 8.1 s | 8.7 s; 40M rows in 50.4 s |
| 3 store nodes and the command on 8 CPUs shared with builds, load average 34 to 38, 3,000 vectors/s | 35.9 s | 35.5 s |

Neither TLS nor reads explain it. Contention for CPUs alone cost a factor of four, so that is the likely cause.

## Work in proportion to the change

Windows with a change still failed first, and grants with a new epoch held a protocol loop for 10 to 40 ms. These runs had 8 CPUs that were
shared with other work, so they give **CPU time and no latency**. The figures are async-profiler samples of 1 ms over 40 s, summed over the
nodes, from one run per variant unless a list is given. Each run had five single changes, the mass promotion and its rollback. Unchanged code
(applying rows) took 4.1 to 5.0 s in the runs of the table.

```sh
./genlock bench --workload dense.yaml --set entities.customer.key_count=50000 --set entities.courier.key_count=15000 \
  --set entities.restaurant.key_count=7000 --set cluster.store_node_count=3 --set cluster.server_core_fraction=0.625 \
  --set writes.rows_per_second=40000 --set rollouts.interval_seconds=8 --rate 5000 --warmup 20 --duration 45
```

| Change | Measured in | Before, ms | After, ms |
|---|---|---|---|
| `RouteIndex` follows the delta; each epoch had rebuilt 3,000 routes | Stores: building routes | 151 | 36 |
| Subscribers are indexed by deployment, and updated in tasks of about 32 routes | Stores: publishing | 110 | 48 |
| A rollout's survey lists the open routes of its own deployments | Stores: listing them | 45 | 16 |
| Records are constructed by reflection; Jackson adapted a method handle for each | Registry: decoding, dense and sparse | 502, 574 | 271, 331 |
| A bit set of view ids skips routes before their manifests are looked up | Registry: affected deployments, pins | 89, 156 | 46, 61 |

A grant for one view or ten deployments had taken 4 to 10 ms, three times per change. Afterwards none reached 3 samples.

**Clients were the wrong guess for the sparse workload.** With 600 clients, publishing cost the stores 149 ms against 110 ms with 32. A mass
change cost all client loops together about 300 ms, and the thread that opens readers about 350 ms, most of it for fingerprints. A single
change did not show in the clients' CPU per second. Client code for epochs was left alone. Their pings did matter; see [write-path.md](write-path.md).

### The optimizing compiler cost ten times the work

With six stores and 100,000 rows/s, C2 used 2.4 CPU-seconds in the three seconds from the mass rollback, on all nodes at once. Loops over 1,200
routes or 512 sampled rows reach its thresholds in the first rollouts, and without traps it compiles every branch of every inlined callee:
145 ms per node for `RouteIndex.updateDeployment`, and 120 ms each for `takeSample` and `addBackfill`. The new route code had made this worse.

`-XX:CompileCommand=MaxNodeLimit,PATTERN,1000` makes C2 abandon a method; the log shows C1 code without profiling 1 to 2 ms later. `exclude` would
also stop C1, and compiler directives need a file. `MessageCodec` is not inlined, which had pulled Jackson into its callers at 110 ms per node.

| C2 time, ms | Before | After |
|---|---|---|
| Six stores, the three seconds from the mass rollback | 2,432 | 373 (1) |
| Six stores, whole run; a first list of patterns | 6,270 | 3,156 |
| Three stores, whole run | 1,905, 1,716; sparse 1,584, 2,695 | 1,182; 1,479 and 1,121 (1) |

(1) With later changes to tables, replication and thread priorities, and for three stores other row counts or rates.

The price is slower control code: decoding registry messages on the stores went from about 100 to 145 ms per run. The methods that run once per round
of writes are on the list too. They became hot 15 to 35 s after the load began, and took C2 up to 320 ms each per node; C2's total did not clearly
change (9.0 and 8.7 s over the first minute). **The rest of the write path still compiles late**: two six-store runs on crowded CPUs spent 16.0 and 6.4 s in C2, most of it
in the 12 s after a warm-up of 20 s. `JitWarmup` does not cover replication.

The deoptimization log showed `ReadExecutor.execute` discarded in mid-run, when two threads first collided on a counter and loaded
`Striped64$Cell`. The class is now initialized at start. In a loop over one `DoubleAdder` that removed the trap in three of three runs; loading it
without initializing it had only moved the trap. Pattern switches
still trap on speculated types; `-XX:-UseTypeSpeculation` was no faster or slower beyond noise in a transform loop, and was not tried in a cluster.

### What remains above 2 ms

| Task | CPU, ms | Why it stays |
|---|---|---|
| A mass change on a store | 4 to 6 to decode, and 3 to 7 for routes, in one task | Splitting it would separate the image from its lease, or need another thread in the simulated host. |
| The status poll, every 2 s | About 3; one survey took 9 | It misses the cache on each source table of each led shard, and takes 0.15% of the loop. |
| A mass change on a registry node | About 50, and 35 more for the leader's own plan | The profile is flat: persistent tree maps in C1 code. |

The three registry processes use about 0.2 CPUs together, half of it in Ratis and gRPC. Aligning the nodes' lease requests would reduce up to 10
barriers a second to 4, for an estimated 0.05 CPUs, but would concentrate the requests of a large cluster. It was not built.
