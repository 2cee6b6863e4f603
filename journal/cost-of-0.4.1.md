# What the fixes of 0.4.1 cost

Three alternating runs of 0.4.0 (5cdc94db) and of d027fb7d, on an otherwise idle VM with 32 AMD EPYC vCPUs:

```sh
./genlock bench --workload dense.yaml --set entities.customer.key_count=150000 --warmup 22 --duration 20 --rate 600000
```

| | 0.4.0 | d027fb7d |
|---|---|---|
| Read p50, ms | 0.72, 0.69, 0.61 | 0.61, 0.58, 0.60 |
| Worst window's read p99, ms | 6.75, **27.78**, 5.44 | 6.72, 4.61, 6.98 |
| Server CPU per vector, µs | 16.2, 16.2, 16.5 | 16.5, 16.5, 16.7 |
| Client CPU per vector, µs | 23.2, 23.6, 24.6 | 24.2, 24.4, 24.6 |
| Write p99, ms | 239, 107, 153 | 147, 132, 241 |
| Resident memory with 4.08 GB of tables, GB | 9.88, 9.87, 9.80 | 9.23, 9.42, 9.33 |
| Failed reads in the warm-up | 2,877, 2,577, 9,596 | 6,597, 11,240, 124 |
| The vCPUs' wait for the host, s | 55, 87, 14 | 26, 8, 6 |

No read failed after the warm-up, and none was wrong. The server's CPU per vector is about 2% higher. The host disturbed the runs of 0.4.0 more, so the latencies show no difference. The cause of the lower memory is unknown.
Both releases fail reads in the warm-up, nearly always with "a shard has no reachable reader". [The cause](bugs/reads-fail-behind-a-backlog.md) was found later.

This workload has no aggregates, Kafka, history node or fault. The costs of those fixes were not measured; each bug's file states what it adds.

## Later measurements

| Cost | Cause | Record |
|---|---|---|
| The reply to a promotion of 1,200 new manifests takes 8 to 11 s instead of 1 to 2. Its routes are served after about 1.5 s. | [It waits until the delegates hold the manifests](bugs/outage-after-mass-promotion-hides-manifests.md), which they fetch at 100 a second. | [Rollouts](rollouts-and-the-node-loop.md) |
| Server CPU per vector is 3 to 5% above 0.4.0's. | Not traced | [Read loops](read-loop-affinity.md) |
| A store's restart under 600,000 vectors/s takes about 35 s instead of 15. | `/replicated` waits for the compilers. | [Rolling restarts](rolling-restart.md) |
| A store's warm-up takes 2.3 s more CPU time, also without aggregates. | It compiles their reads. | [Reads of aggregates](aggregate-reads.md) |

The benchmark's rollback follows the promotion's reply, so a run of under 20 s now ends before it.

## With a fault, and with events

Three alternating runs of 0.4.0 and of 3ea8d4c1 on the same kind of VM:

| | 0.4.0 | 3ea8d4c1 |
|---|---|---|
| A store is killed at 600,000 vectors/s: worst window's read p99, ms | 13.82, 9.73, 29.18 | 6.56, 8.57, 7.55 |
| The stores' resident memory in those runs, GB | 9.4 to 9.6 | 8.0 to 8.3 |
| `aggregates.yaml`: worst window's read p99, ms | 65, 58, 96 | 41, 41, 50 |
| Its failed reads in the warm-up | 0.7 to 1.4 million | 412,800, 0, 0 |

The new code had 13,000 to 15,000 refused writes in each run of `aggregates.yaml`. Its server CPU per vector was 7% higher in both workloads.
The sparse and ranking workloads with seed 2 were no slower than on 0.4.0, but a timeout cut several of those runs, and the host favoured the new code on the sparse one.

## The first workload again, at c94b5b1c

Three alternating runs of 0.4.0 and of c94b5b1c on the same kind of VM. `--json` adds the counts of failed writes.

```sh
./genlock bench --workload dense.yaml --set entities.customer.key_count=150000 --warmup 22 --duration 20 --rate 600000 --json
```

| | 0.4.0 | c94b5b1c |
|---|---|---|
| Read p50, ms | 0.99, 1.04, 0.67 | 1.30, 0.73, 0.64 |
| First window's read p99, ms | **27.90**, **24.45**, 7.78 | **10.43**, 9.28, 7.04 |
| Second window's read p99, ms | **12.61**, **16.77**, 4.77 | **14.14**, 7.52, 5.95 |
| Server CPU per vector, µs | 15.5, 15.5, 15.9 | 15.7, 17.2, 16.8 |
| Client CPU per vector, µs | 21.0, 21.4, 23.1 | 19.8, 21.9, 22.4 |
| Write p99, ms | 215, 346, 142 | 170, 109, 60 |
| Resident memory with 4.08 GB of tables, GB | 9.66, 9.98, 9.80 | 8.62, 8.54, 8.61 |
| Reads of the warm-up with "a shard has no reachable reader" | 36,132, 3,603, 511 | 0, 0, 0 |
| Those that the client refused as `OVERLOADED` | 9,766, 0, 185 | 0, 0, 0 |
| Those that the load generator was too late to send | 12,130, 0, 0 | 0, 0, 0 |
| The vCPUs' wait for the host, s | 246, 241, 142 | 151, 190, 167 |

No answer was wrong, in the warm-up or after it. After the warm-up, no read or write failed or was refused. The report does not count the warm-up's writes.

The host was much busier than in the first measurement. Two runs of 0.4.0 and one of c94b5b1c missed the limit of 10 ms, and the ranges of all latencies overlap, so they show no difference.
The median server CPU per vector is 8% higher, and above the range of 0.4.0; the three pairs differ by 2, 11 and 6%. The cause was not traced. The median resident memory is 12% lower.
