# What the new gate, row order and registry log cost

79ae4caa (0.3.0) and the new code ran alternately, three times each, on 32 AMD EPYC cores of a shared host. No run was left out, and no answer was wrong.

```sh
./genlock bench --workload harness/workloads/dense.yaml --rate RATE --warmup 20 --duration 30
```

| Figure | 79ae4caa | New code |
|---|---|---|
| At 500,000 vectors/s, db48cbf0: p99 of the worst window, ms | 5.50, 5.31, 4.16 | 4.53, 4.19, 4.82 |
| p99.9, ms | 13.9, 12.7, 12.0 | 17.8, 15.1, 16.5 |
| Server CPU per vector, µs | 19.6, 19.7, 19.8 | 19.5, 19.6, 19.6 |
| Write p99, ms | 184, 73, 49 | 82, 81, 97 |
| At 700,000 vectors/s, 16ee3e89: p99 of the worst window, ms | 41.9, 10.0, 9.1 | 15.2, 12.4, 13.7 |

p99 and CPU are unchanged at the lower rate. p99.9 is higher in every run, and its cause has not been looked for.
At the higher rate the processes waited 78 to 203 s for the host's CPUs. 0.3.0 held that rate twice and the new code never, so capacity may have fallen. No capacity search was run.

## Checks

A full `genlock verify` of 36ff72fb on 12 CPUs checked 2,041,074 calls without a failure, and two of db48cbf0 checked 1,929,916 and 1,968,825. Its scenario has gained request views, stream rows, prepared corrections and the gate's overrides since 0.3.0.

Of the regression scripts for clients, the console, files and open bugs, 70 of 74 passed. The others:

| Script | Cause |
|---|---|
| `restart-replays-replace-loads`, `mass-rollback-stalls-other-reads` | Open; they need data versions as files, and a cheaper mass rollout. |
| `replace-deletions-not-in-training` | As in 0.3.0, a training set knows a snapshot's deletions only with `--snapshot`, which the script does not pass. |
| `archive-lacks-proto-file` | Its set-up needs `./genlock` or a release archive, and was given a build directory. It passes with either. |
