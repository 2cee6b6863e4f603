# The figures of release 0.4.0 on one machine

The performance page rested on eight commits and gave no capacity. It now has figures of 0.4.0 only. This file has their raw results, the same runs of release 0.3.0 (`79ae4caa`), and the figures that the page dropped.

Each comparison alternated the two versions three times, 0.3.0 first, on one virtual machine with 32 AMD EPYC vCPUs. No run was repeated or left out.
*Steal* is the CPU time that the host took during an invocation, set-up included. Latencies are in ms.

## Dense reads

0.4.0 is `172a9d8a`, which lacks the later change to hedging (`19f0821a`). Valkey 9.1.0 ran directly after each run of 0.4.0. The commands are on the [performance page](../docs/performance.md#reads-beside-valkey).
Six capacity searches with runs of 60 s would have taken too long, so these are fixed rates of 20 s, in ascending order on one cluster. The lowest rate therefore has the cluster's first mass rollout.
That rollout falls in the first window, with the rollback 1.7 s after the promotion. No answer was wrong, no rollout step failed, and 99,000 to 102,000 rows/s were written.

| System, run | Thousand vectors/s | Passed | p50 | p99 of each window | p99.9 | Success, % | Messages per vector | CPU per vector, server and client, µs | Write p50, p99 |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0, 1 | 750 | yes | 0.7 | 6.7, 3.5 | 15.0 | 100 | 1.01 | 13.5, 19.7 | 13.4, 118.3 |
| 0.4.0, 1 | 1,000 | yes | 0.8 | 9.9, 3.5 | 24.7 | 100 | 1.01 | 10.0, 15.4 | 12.7, 91.6 |
| 0.4.0, 1 | 1,250 | no | 1.0 | 10.7, 5.4 | 20.5 | 100 | 1.01 | 8.3, 12.5 | 13.9, 164.9 |
| 0.4.0, 1 | 1,500 | no | 1.4 | 14.7, 7.2 | 30.2 | 100 | 1.01 | 7.1, 10.8 | 14.6, 151.6 |
| 0.4.0, 1 | 1,750 | no | 2.0 | 17.7, 16.9 | 50.9 | 100 | 1.01 | 6.3, 9.4 | 16.5, 95.7 |
| 0.4.0, 2 | 750 | yes | 0.7 | 8.7, 3.0 | 18.3 | 100 | 1.01 | 13.5, 19.8 | 12.8, 216.1 |
| 0.4.0, 2 | 1,000 | no | 0.9 | 10.9, 3.4 | 21.2 | 100 | 1.01 | 10.1, 15.3 | 13.4, 229.4 |
| 0.4.0, 2 | 1,250 | no | 1.2 | 67.6, 5.9 | 118.3 | 100 | 1.02 | 8.4, 12.5 | 14.7, 145.4 |
| 0.4.0, 2 | 1,500 | no | 1.5 | 21.2, 8.3 | 47.6 | 100 | 1.01 | 7.1, 10.7 | 15.2, 166.9 |
| 0.4.0, 2 | 1,750 | no | 2.2 | 32.8, 72.2 | 111.6 | 100 | 1.01 | 6.3, 9.3 | 17.0, 139.3 |
| 0.4.0, 3 | 750 | no | 0.7 | 13.4, 3.4 | 47.4 | 100 | 1.01 | 13.5, 20.0 | 12.6, 247.8 |
| 0.4.0, 3 | 1,000 | yes | 0.8 | 5.6, 2.8 | 9.4 | 100 | 1.01 | 10.1, 15.6 | 12.5, 75.3 |
| 0.4.0, 3 | 1,250 | no | 1.0 | 34.8, 4.2 | 81.4 | 100 | 1.01 | 8.4, 12.7 | 13.6, 107.0 |
| 0.4.0, 3 | 1,500 | no | 1.2 | 12.7, 7.1 | 25.0 | 100 | 1.01 | 7.1, 10.8 | 13.4, 255.0 |
| 0.4.0, 3 | 1,750 | no | 1.8 | 16.3, 10.0 | 33.0 | 100 | 1.01 | 6.3, 9.5 | 15.6, 52.5 |
| 0.3.0, 1 | 750 | no | 1.4 | 18.2, 8.0 | 46.9 | 100 | 1.20 | 12.7, 17.4 | 18.4, 293.9 |
| 0.3.0, 1 | 1,000 | no | 0.9 | 10.8, 3.8 | 21.1 | 100 | 1.03 | 10.3, 15.0 | 14.7, 128.6 |
| 0.3.0, 1 | 1,250 | no | 1.7 | 34.4, 10.2 | 67.1 | 100 | 1.06 | 8.4, 11.8 | 17.8, 260.4 |
| 0.3.0, 1 | 1,500 | no | 2.6 | 258.0, 35.6 | 390.7 | 99.9855 | 1.14 | 7.3, 10.5 | 20.4, 395.8 |
| 0.3.0, 1 | 1,750 | no | 10.8 | 321.0, 73.3 | infinite | 99.7741 | 1.15 | 6.5, 9.5 | 36.6, 257.3 |
| 0.3.0, 2 | 750 | yes | 0.6 | 8.2, 2.8 | 29.2 | 100 | 1.02 | 13.5, 19.9 | 12.3, 182.8 |
| 0.3.0, 2 | 1,000 | yes | 0.7 | 6.6, 2.8 | 13.0 | 100 | 1.01 | 10.3, 15.4 | 12.7, 110.8 |
| 0.3.0, 2 | 1,250 | no | 1.1 | 11.0, 5.2 | 18.4 | 100 | 1.02 | 8.5, 12.4 | 14.1, 190.3 |
| 0.3.0, 2 | 1,500 | no | 1.4 | 29.1, 14.8 | 57.4 | 100 | 1.04 | 7.2, 10.7 | 14.7, 108.0 |
| 0.3.0, 2 | 1,750 | no | 2.3 | 117.2, 15.8 | 181.4 | 100 | 1.06 | 6.4, 9.4 | 16.9, 363.3 |
| 0.3.0, 3 | 750 | yes | 0.6 | 9.2, 2.6 | 22.0 | 100 | 1.06 | 13.5, 19.8 | 12.6, 156.2 |
| 0.3.0, 3 | 1,000 | yes | 0.7 | 9.4, 2.6 | 24.8 | 100 | 1.01 | 10.2, 15.5 | 12.5, 124.1 |
| 0.3.0, 3 | 1,250 | no | 1.0 | 15.6, 5.1 | 29.7 | 100 | 1.02 | 8.4, 12.5 | 13.6, 81.0 |
| 0.3.0, 3 | 1,500 | no | 1.3 | 21.3, 11.3 | 46.5 | 100 | 1.03 | 7.1, 10.7 | 14.4, 146.6 |
| 0.3.0, 3 | 1,750 | no | 2.3 | 314.1, 26.0 | 472.3 | 99.9190 | 1.13 | 6.4, 9.6 | 17.1, 280.3 |
| Valkey, 1 | 560 | yes | 1.0 | 2.5, 2.6 | 5.6 | 100 | 2.73 | 21.3, 29.4 | 1.6, 3.3 |
| Valkey, 1 | 640 | yes | 1.3 | 4.5, 3.4 | 7.2 | 100 | 2.73 | 18.7, 25.7 | 2.1, 5.3 |
| Valkey, 1 | 720 | no | 1.6 | 7.6, 13.7 | 21.5 | 100 | 2.73 | 16.6, 23.2 | 2.7, 23.7 |
| Valkey, 1 | 800 | no | 2.3 | 34.8, 60.9 | 72.2 | 100 | 2.73 | 14.9, 21.2 | 10.3, 589.8 |
| Valkey, 2 | 560 | yes | 1.0 | 2.9, 3.1 | 9.5 | 100 | 2.73 | 21.3, 29.2 | 1.6, 3.8 |
| Valkey, 2 | 640 | yes | 1.3 | 4.4, 3.5 | 11.3 | 100 | 2.73 | 18.7, 25.9 | 2.0, 5.2 |
| Valkey, 2 | 720 | no | 1.8 | 15.3, 26.0 | 33.8 | 100 | 2.73 | 16.6, 23.1 | 3.6, 311.3 |
| Valkey, 2 | 800 | no | 2.4 | 44.5, 42.2 | 64.5 | 100 | 2.73 | 15.0, 21.2 | 8.5, 264.2 |
| Valkey, 3 | 560 | yes | 1.1 | 3.1, 2.9 | 7.6 | 100 | 2.73 | 21.3, 28.7 | 1.7, 3.9 |
| Valkey, 3 | 640 | no | 1.8 | 8.7, 28.0 | 42.2 | 100 | 2.73 | 18.6, 24.5 | 3.0, 144.4 |
| Valkey, 3 | 720 | no | 2.9 | 42.5, 88.6 | 107.0 | 100 | 2.73 | 16.6, 22.5 | 9.9, 614.4 |
| Valkey, 3 | 800 | no | 18.8 | 294.9, 216.1 | 319.5 | 100 | 2.74 | 14.8, 19.5 | 1,515.5, 3,670.0 |

| Three runs | 0.4.0 | 0.3.0 | Valkey |
|---|---|---|---|
| Highest passed rate, thousand vectors/s | 1,000; 750; 1,000 | None; 1,000; 1,000 | 640; 640; 560 |
| Tables, MB | 8,450; 8,449; 8,449 | 8,452; 8,449; 8,451 | 8,384; 8,388; 8,383 |
| Resident, MB | 13,339; 13,522; 13,494 | 12,682; 12,494; 12,442 | 8,749; 8,753; 8,749 |
| Steal, s | 21; 40; 5 | 235; 7; 6 | 5; 3; 71 |
| Duration, s | 183; 181; 179 | 194; 172; 171 | 124; 123; 125 |

- **Capacity has not risen since 0.3.0.** Both versions pass 1,000,000 vectors/s in two runs of three, and 1,250,000 in none. The mass rollout sets that limit: the windows of 0.4.0 without one pass up to 1,500,000.
- At 1,750,000 vectors/s, 0.4.0 failed no read and had a worst-window p99 of 18 to 72 ms. 0.3.0 had 117 to 321 ms, and failed reads in two runs.
- **Resident memory is 5 to 8% higher than in 0.3.0**, with equal tables. The cause was not investigated.
- Valkey's third run had a contended host, so its ratio of 1.8 flatters Genlock.

An earlier comparison of `5cdc94db` with 0.3.0 used `--rate 500000,1000000 --warmup 20 --duration 20`. At 1,000,000 vectors/s, the worst-window p99 was 7.4, 9.4 and 6.9, against a failed run, 48.9 and 8.2.
Write p99 was 49 to 77 against 101 to 1,212. The host took more from the runs of 0.3.0, and the runs above do not repeat that difference.

## Faults

0.4.0 is `b880463f`. The command is on the [performance page](../docs/performance.md#faults-at-60-of-capacity): 600,000 vectors/s, 100,000 customers, periodic definition changes and no mass rollout.
The three faults follow each other on one cluster. In every reported result, all reads succeeded and none was wrong.

My timeout of 245 s was too short, since a whole invocation takes 241 s or more. It stopped three of the six in the rolling restart, two of them of 0.4.0, so those have no result for it, and only the worst window of the other faults.

| Version, run | Steal, s | Fault | p50 | p99 of each window | Write p99 | Longest write | Messages per vector | CPU per vector, server and client, µs |
|---|---|---|---|---|---|---|---|---|
| 0.4.0, 1 | 192 | Kill | 1.5 | 25.5 | 1,647 | 2,048 | 1.13 | 15.7, 23.0 |
| | | Zone | 0.8 | Worst: 21.5 | 3,670 | 4,096 | 1.02 | 14.2, 23.8 |
| 0.4.0, 2 | 14 | Kill | 1.1 | 21.3 | 1,565 | 1,786 | 1.03 | 15.9, 23.4 |
| | | Zone | 0.7 | Worst: 15.4 | 1,270 | 1,548 | 1.02 | 14.6, 24.4 |
| 0.4.0, 3 | 3 | Kill | 0.9 | 10.5 | 1,286 | 1,475 | | 15.7, 23.6 |
| | | Zone | 0.7 | 14.3, 4.2, 24.1, 2.8 | 1,401 | 2,163 | | 14.4, 24.4 |
| | | Rolling restart | 0.8 | 3.9, 4.7, 8.6, 12.1, 14.1, 28.8, 18.3, 18.0, 15.2, 19.8, 19.3, 2.7 | 457 | 1,499 | | 17.0, 23.8 |
| 0.3.0, 1 | 57 | Kill | 1.7 | 38.5 | 1,825 | 2,384 | 1.21 | 16.4, 23.3 |
| | | Zone | 0.7 | Worst: 52.5 | 3,133 | 3,604 | 1.16 | 14.8, 24.2 |
| 0.3.0, 2 | 5 | Kill | 0.7 | 8.9 | 1,390 | 1,695 | | 15.5, 24.3 |
| | | Zone | 0.7 | 11.3, 5.3, 14.6, 2.1 | 1,296 | 1,659 | | 14.7, 24.3 |
| | | Rolling restart | 0.7 | 3.7, 3.5, 4.1, 6.0, 6.1, 4.7, 4.4, 10.2, 7.0, 6.5, 6.1, 4.4, 3.3 | 254 | 683 | | 17.5, 23.9 |
| 0.3.0, 3 | 8 | Kill | 0.8 | 9.8 | 1,218 | 1,296 | | 15.5, 24.4 |
| | | Zone | 0.7 | 28.5, 5.9, 25.2, 2.2 | 3,258 | 32 calls were `OVERLOADED` | | 14.9, 24.2 |
| | | Rolling restart | 0.7 | 3.3, 3.9, 4.3, 5.1, 5.9, 8.5, 6.8, 5.8, 8.3, 10.6, 6.8, 4.0, 2.8 | 819 | 1,355 | | 17.5, 24.0 |

- **0.4.0 misses the read p99 of 10 ms under every fault.**
- **Its rolling restart was slower for reads than 0.3.0's**: p99 over the whole run was 15.0, against 5.6 and 6.2, all on a quiet host. That is one run against two, and the cause was not investigated.
  On a quiet host the kill was worse too: 21.3 and 10.5, against 8.9 and 9.8.
- When the timeout's SIGTERM stopped 0.4.0's benchmark, it printed a stack trace from `Directories.deletePaths`, so it may have left its temporary directory.
- `sparse.yaml` and `ranking.yaml` were not run, for lack of time.

## Figures of earlier commits

This is the performance page as it stood before these runs.

The figures come from `genlock bench` ([method](../docs/internals/benchmarking.md)), on virtual machines with 32 AMD EPYC vCPUs: 3 registry and 6
store nodes on 12 of them, and the clients on 20. Unless stated, there is no TLS, 100,000 rows/s are written, a definition changes every 15 s, and all 1,200
deployments are promoted and rolled back with `revoke` once per run. The answers are checked, and none was wrong.

Other tenants of a host can halve a figure. Bold figures miss their target. [Capacity](../docs/capacity.md) covers many machines,
[Interface speed](../docs/internals/interface-speed.md) reads through the gateway.

### Reads and writes

```sh
./genlock bench --workload dense.yaml --set entities.customer.key_count=150000 --warmup 22 --duration 10 --rate 1000000,1000000
```

This has 10M rows, and two windows of 10 s with one mass rollout each. In three runs, the host took at most 0.7% of the CPU time.

| 1,000,000 vectors/s, ms | The cluster's first mass rollout | Its second |
|---|---|---|
| Read p50 | 1.0, 1.1, 1.0 | 0.9, 0.9, 0.9 |
| Read p99 (target 10) | 9.98, 9.2, **13.4** | 6.2, 5.1, 6.7 |
| Write p99 (target 15) | **181, 391, 234** | **101, 84, 109** |

The full workload of 26M rows was measured only at commit 2e282585, whose commit path outranked the read loops. With 10M rows, those priorities [raise read p99 two to three times](mass-rollout.md#thread-priorities)
and lower write p50 by about 1 ms. Other rates were not measured with the current ones.

```sh
./genlock bench --workload dense.yaml --warmup 22 --duration 10 --rate 1000000,1400000,1700000,2400000
./genlock bench --workload dense.yaml --warmup 8 --duration 10 --rate 570000,640000,710000 --peer valkey --peer-only
```

Commit 2e282585 and release 0.3.0 ran alternately, three times each. The host took up to 2.6 CPUs during the first run of 0.3.0, and at most 1.3 otherwise. Each rate has one window of 10 s, in which the mass rollback follows the promotion by 0.8 s.

**Both versions miss the p99 of 10 ms in that window at every rate, so their capacity is below 1,000,000 vectors/s and not known.** Valkey Cluster ran once on the same machine: it passed at 640,000 vectors/s with p99 3.3 ms, and failed at 710,000. The target is 4 times its capacity.
Valkey has no rollouts, generation checks, disk writes or read-after-write guarantee.

| Vectors/s | Measure | 2e282585 | 0.3.0 |
|---|---|---|---|
| 1,000,000 | Read p50, ms | 1.4, 1.1, 1.4 | 2.3, 1.2, 1.1 |
| | Read p99, ms (target 10) | **80, 26, 229** | **27, 23, 23** |
| | Write p99, ms (target 15) | **492, 272, 651** | **516, 410, 285** |
| 1,400,000 | Read p50 | 2.0, 1.6, 2.4 | 8.2, 2.1, 2.2 |
| | Read p99 | **73, 90, 31** | **172, 35, 30** |
| | Write p99 | **189, 233, 132** | **357, 249, 339** |
| 1,700,000 | Read p50 | 3.9, 2.3, 4.6 | 37, 6.1, 4.0 |
| | Read p99 | **74, 85, 69**; no read failed | **1% failed, 321, 72** |
| | Write p50; p99 | 15 to 21; **154, 117, 129** | 21 to 73; **376, 470, 210** |
| 2,400,000 | Answered, thousands per second | 2,304, 2,389, 2,292 | 2,067, 2,213, 2,143 |
| | Server CPU per vector, writes included, µs | 4.8 to 5.1 | 5.3 to 5.5 |

Most slow reads fall in the 3 s of the mass rollout. They wait for a store's read loops, which then share their two CPUs with the node loop, the compilers and the registry.

### Other workloads, beside Valkey

**These workloads miss the p99 of 10 ms at every rate below but one.** The targets are 4 times Valkey's capacity for ranking, and twice for the others.
Each row is one run of commit 443b8e8c, and no read failed. Valkey ran directly afterwards on the same CPUs.

| Workload | Vectors/s | Worst-window p99, ms | Server and client CPU per vector, µs | Write p99, ms | Valkey's highest passed rate; lowest failed one |
|---|---:|---:|---|---:|---|
| `sparse.yaml` | 200,000 | **22** | 53, 56 | **326** | 220,000; 280,000 |
| | 460,000 | **27** | 25, 32 | **188** | |
| `ranking.yaml` | 4,000,000 | **17** | 2.1, 2.8 | **145** | 3,700,000; 4,500,000 |
| | 7,000,000 | **26** | 1.3, 2.4 | **145** | |
| Dense, beside 32 programs that spin | 100,000 | 9.3 | 64, 49 | **117** | 50,000; 100,000, with p99 10.1 ms |
| | 250,000 | **10.4** | 27, 25 | **98** | |
| Dense with TLS, string keys and seed 7 | 600,000 | **11.7** | 18.5, 24.6 | **305** | Not run |
| | 1,200,000 | **20** | 9.4, 13.6 | **193** | |

All rows have 100,000 customers and one window of 10 s, which includes the mass rollout. Beside the spinning programs, the stores had their [raised priority](../docs/internals/storage.md#thread-priority) and Valkey had none.

### Memory

After dense runs: three runs of 9aca3c21, and one of Valkey on the same machine (`--peer valkey --peer-only --rate 250000`). Both hold three copies
of each row, and Genlock also its caches and all generations.

| All stores | Genlock | Valkey Cluster | Ratio | Target |
|---|---|---|---|---|
| Tables, GB | 8.45 | 8.38 | **1.01** | 1.0 |
| Resident, GB | 12.4 to 12.6 | 8.73 | 1.42 to 1.44 | 1.5 |

The workload favours Genlock's encoding, with small integer keys and recent rows. Random 8-byte keys, separate created times and tables older than six days would make the first ratio about 1.1.

An int64 key with 10 float32 features takes 68 bytes per replica under three arithmetic generations, against a target of 96 (2M rows, one run). String expressions are stored, and cost more.

### Heavy writes, loads and erasure

| Case | Target | Result | Method |
|---|---|---|---|
| 250,000 rows/s into two generations | Write p99 25 ms | **45 to 174 ms** | 69b149bd, 100,000 customers, 100,000 vectors/s, no rollouts; three runs of 10 s on a contended host |
| 1,000,000 rows/s | Sustained | Acknowledged only in saturation: **over 1% refused, read p99 26 to 27 ms** | The same, two runs |
| 20 generations, each with its own string expression | | Saturates at 156,000 rows/s | 69b149bd, one view of 1M rows, one run |
| A changed arithmetic feature, from `apply` to promotion | 10 s for 40M rows | 0.5 to 1.2 s for 4M rows; no row is touched | Three stores on a busy machine, four changes |
| A changed view with a string expression | | 16 and 24 s for 4M rows. 40M rows were not timed, and may take longer than the 45 s of 0.1.0. | Busy machine, two changes |
| Replace of 40M rows; its rollback | 500,000 rows/s; 60 s | **464,000 rows/s; 72 s**. Read p99 at most 4.3 ms, write p99 395 ms. | 736144d7, `--workload replace.yaml --fault replace`, one run |
| Erasure of 10,000 keys | Read p99 10 ms | 3.2 to 4.0 ms for 40 s. The purge had not ended after 110 s, when the run was stopped. | 736144d7, `--workload dense.yaml --fault erase`, one run |

### Rollbacks and faults

```sh
./genlock bench --workload sparse.yaml --set entities.customer.key_count=100000 --set measurement.window_seconds=2 \
  --warmup 20 --duration 14 --fault none,kill_leader_in_rollback
```

| Case | Target | Result | Method |
|---|---|---|---|
| Revoking rollback, with refusal and repeated read | No failed read, p99 10 ms | None failed; 4.6 ms in the worst window | The command above: 600 clients, 50,000 vectors/s; 94810edc, one run |
| The same, and the registry leader is killed | The same | None failed; 3.3 ms | The same |
| A new client JVM, timeout 150 ms | No failed read; p99 10 ms after 1 s | None failed; 84 and 98 ms in the first second, then at most 5.7 ms | `--fault new_server`, 10,000 vectors/s, two runs |
| Clients' CPU in a total outage | At most the normal | About half of it; a later run of 40 clients had 94 to 97% | `--fault outage`, 600 clients, three runs |
| All nodes restart, 5M rows | 10 s | **15.1 s** | `--fault restart_all`, 700,000 vectors/s, one run |
| Longest write in a planned stop; in a reshard | 100 ms; 500 ms | 59 ms; 137 ms in the simulator. A reshard on 48 one-core machines took **1,045 ms**. | One seed; one reshard of 1M entities during a load |

This version has no figure for read p99 through a whole rolling restart, a doubling, a zone's loss or a store's failure at 60% of capacity. In 0.1.0, a store that was killed, paused or cut off
gave p99 of 6 to **22 ms** without a failed read, and stalled some writes for 1.2 to 1.7 s.
