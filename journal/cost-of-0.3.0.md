# What the fixes of 0.3.0 cost

5726c125 (0.2.0) and fe881f27 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores. Nothing was tuned, and no run was left out.

```sh
./genlock bench --workload harness/workloads/small.yaml --rate 30000 --set writes.rows_per_second=30000 --set writes.client_count=4 --warmup 20 --duration 30
```

| Figure | 5726c125 | fe881f27 |
|---|---|---|
| Read p99 of the worst window, ms | 1.59, 1.73, 1.56 | 1.91, 1.60, 2.04 |
| Write p99, ms | 14.87, 15.59, 14.79 | 15.88, 14.77, 15.98 |
| Server CPU per vector, µs | 78.6, 82.4, 80.7 | 89.9, 80.1, 88.8 |

The medians are 20%, 7% and 10% above those of 0.2.0, and above its range. The cause is unknown. The two slower runs also waited longest for the host's CPUs, 1.4 and 3.4 s against at most 0.7 s.
The same measurement of 15b3e230, before the lease clock and the later fixes, had each median within the range of 0.2.0. Every run served all its reads, and no answer was wrong.

The workload has no writes with an idempotency key, and no source with two generations. So it does not measure the
[registry commit of a keyed write](bug-known-http-retry-at-other-gateway.md) or the [comparison of generations](complete-comparison.md).
