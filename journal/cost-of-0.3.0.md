# What the fixes of 0.3.0 cost

5726c125 (0.2.0) and 82029d08 ran alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores. Nothing was tuned, and no run was left out.

```sh
./genlock bench --workload harness/workloads/small.yaml --rate 30000 --set writes.rows_per_second=30000 --set writes.client_count=4 --warmup 20 --duration 30
```

| Figure | 5726c125 | 82029d08 |
|---|---|---|
| Read p99 of the worst window, ms | 1.91, 1.59, 1.44 | 1.75, 1.63, 1.58 |
| Write p99, ms | 16.83, 15.77, 14.66 | 15.98, 16.22, 15.12 |
| Server CPU per vector, µs | 85.2, 78.0, 73.8 | 79.5, 79.0, 76.4 |

The medians are 3%, 3% and 1% above those of 0.2.0, and within its range.
The same measurement of the earlier commit fe881f27 gave 20%, 7% and 10% more. Its two slower runs waited 1.4 and 3.4 s for the host's CPUs, against at most 0.7 s, and here the slowest run of 0.2.0 waited 3.9 s.
Every run served all its reads, and no answer was wrong.

The workload has no writes with an idempotency key, and no source with two generations. So it does not measure the
[registry commit of a keyed write](bugs/known-http-retry-at-other-gateway.md) or the [comparison of generations](complete-comparison.md).
