# What the fixes of 0.3.0 cost

5726c125 (0.2.0) and 15b3e230 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores. Nothing was tuned, and no run was left out.

```sh
./genlock bench --workload harness/workloads/small.yaml --rate 30000 --set writes.rows_per_second=30000 --set writes.client_count=4 --warmup 20 --duration 30
```

| Figure | 5726c125 | 15b3e230 |
|---|---|---|
| Read p99 of the worst window, ms | 1.58, 1.40, 1.50 | 1.65, 1.49, 1.45 |
| Write p99, ms | 15.49, 14.12, 14.42 | 15.10, 15.28, 14.76 |
| Server CPU per vector, µs | 82.0, 75.1, 78.9 | 77.6, 81.6, 76.5 |

Each median lies within the range of 0.2.0. Every run served all its reads, and no answer was wrong.

The workload has no writes with an idempotency key, and no source with two generations. So it does not measure the
[registry commit of a keyed write](bug-known-http-retry-at-other-gateway.md) or the [comparison of generations](complete-comparison.md).
