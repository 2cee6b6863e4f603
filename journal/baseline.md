# Baseline

The tag `baseline` is commit `685cd362d2bb`, the first that does the whole job.

```sh
./genlock bench --workload harness/workloads/dense.yaml      # 250,000 vectors/s for 60 s, 100,000 rows/s offered
```

Hardware: an otherwise idle virtual machine with 32 AMD EPYC vCPUs; servers on 12, clients on 20.

The servers and the client library were the baseline's. Six files came from `d48debb`: `AdminCalls`, `ClusterSetup`, `GenlockTarget`,
`ModelServer` and `WorkloadDeployment` in the harness, and `cli/src/main/bin/genlock`. They save about 100 s of set-up, open readers off
the event loops, and fix and pre-touch the load generator's heap.

| Run | Worst-window p99 | p50 | p99.9 | Wrong | Messages/vector | CPU/vector, server | CPU/vector, client | Rows/s held | Write p99 | Load of 26,478,335 rows |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 18.69 ms | 0.69 ms | 25.10 ms | 0 | 1.01 | 37.2 µs | 33.3 µs | 99,473 | 170 ms | 55.5 s |
| 2 | 11.57 ms | 0.45 ms | 16.94 ms | 0 | 1.01 | 39.2 µs | 37.2 µs | 100,218 | 127 ms | 30.6 s |
| 3 | 10.94 ms | 0.46 ms | 15.44 ms | 0 | 1.00 | 38.3 µs | 36.8 µs | 99,600 | 129 ms | 27.2 s |

Every read succeeded, but **no run met p99 < 10 ms in every window**. The worst window was always the second. In run 1 the vCPUs waited
288 s for the host, against 9 s and 3 s, and its first window failed too. In runs 2 and 3 the other windows had p99 of 1.4 to 3.5 ms.

At this commit the second window also holds the backfill of 30 views and the registration of 1,200 manifests for the mass promotion.
Later commits do that before the run ([benchmark-method.md](benchmark-method.md)). To compare one with these figures, add
`--set rollouts.measure_mass_preparation=true`.
