# What a rollout takes from the node loop

Write p99 was 84 to 391 ms with the mass rollout of `dense.yaml`, against a target of 50 ms. A write passes the node loop of every store three times, so it waits for the long tasks of all of them in turn.

## Method

Intel Xeon vCPUs of 2.1 GHz ran two or three stores with two CPUs each, with the 600 views and 1,200 deployments of `dense.yaml` and 20,000 to 40,000 customers. Builds used the machine's other CPUs and its disk.
CPU time is from async-profiler's samples of 1 ms, and waits are from `schedstat`. Temporary code logged each slow write, sync and task. **Each figure is from one run**, unless several are given.

A task on the node loop took twice its CPU time, because the loop shares a CPU with a read loop of the same priority.

## Where the time went

| CPU time of one mass change, ms | Promotion | Rollback | The least |
|---|---|---|---|
| Registry leader: planning, and executing the plan again | 270, 295 | 100, 60 | About 15: 10,000 views of routes at 1 µs, and 300 kB to encode |
| Each other registry node: applying | 60 | 10 | 5 |
| Registry: the delegates' fetches of manifests, spread over 9 s | About 1,300 | | 50, if the encoded manifests were stored |
| Each node loop: the gate's samples, in short tasks | 25 | | 10 |
| Decoding the change | 14, off the loop | 4 to 7 | 1 |
| A delegate's attempt to fit it into one message | 17 | | 0 |
| A delegate's scan for missing manifests | 7 | 4 | 1 |
| Building routes, in one task | 16 to 28 | 7 | 2 |
| All node loops together: describing routes to clients | 13 | 40 | 5 |
| All clients: opening readers, at a low priority; on their loops | 170; 36 | 0; 24 | |

Projectors were a wrong guess: their compilation did not reach the profile's threshold. Neither did the stores' pauses, and no compiled method of the read path was discarded in a mass change.

**The longest task had nothing to do with rollouts.** Once a minute the registry asks for the last read of each route, and the replies had all read statistics too. That held every node loop for 16 to 86 ms of CPU time, and took the registry 0.7 s.

## Changes

| Change | Its own gain |
|---|---|
| Read statistics are sent only for a status | The task above is gone: no task of the same poll reached 10 ms. |
| Routes are built for 100 deployments at a time, as steps of an ordered task | Steps of about 1 ms instead of one task of 16 to 28. The total is unchanged, and the routes take effect 15 to 130 ms after the image instead of 45 to 55. |
| A change of over 100 catalog entries is always a transfer, without a trial encoding | 17 ms less on a delegate's loop, and a rollback is decoded off the loop. Its request takes 0.4 to 0.8 s, against 0.2 to 0.6. |
| The decoding thread has a read loop's priority | On full CPUs, one store had received the image 350 ms after another. Not measured alone. |
| A write does not carry the epoch of a ping | It would wait for that difference. Not measured alone, and no write of the traced runs had waited so. |
| A read of a new route waits for its client's epoch, and not for a whole renewal | It saves a commit of the registry. Not measured alone. |
| `formatValue` uses no regular expression | The messages of 1,200 revoked routes take 10 ms instead of 25. |
| The commit reuses the feature masks of the plan | Executing the promotion takes the leader 74 ms instead of 294. |
| The optimizing compiler abandons more control code | It had spent 290 ms per store on the lambda of a round, at a random time, and 230 ms a minute on Netty's outer loop, which a trap discards every 2 s. |
| Methods of replication are not inlined | The compiler takes 6.5 s per store after a load begins, instead of 8.2. The node loops' steady CPU time is the same within 2%. |
| Read statistics are copied as sorted maps, and only if a view is removed | Not measured. The copies were half of 30 µs per reported route. |

Transfers are limited to three at a time, and stay for 1 s. With the lower threshold, a fourth large change in a second would have stalled all leases, so an encoded transfer of at most 256 KiB no longer counts.

## On the whole machine

Six stores on 32 AMD EPYC vCPUs, with all changes above, [pinned read loops](read-loop-affinity.md) and the temporary logging. The two priorities alternated. No answer was wrong.

```sh
./genlock bench --workload dense.yaml --set entities.customer.key_count=60000 --warmup 25 --duration 20 --rate 1300000,1300000 --json
```

| Node loop and log thread | vCPU wait for the host, s | Read p99 of the four windows, ms | Write p50 of the two runs, ms | Write p99, ms |
|---|---|---|---|---|
| **Nice -10** | 38 | 30, 9.8; then the time limit ended it | | Writes were refused |
| | 4 | 8.9, 7.1; 7.9, 6.1 | 17, 15 | 272, 181 |
| Nice -15 | 49 | 20, 8.9; 10.4, 7.1 | 16, 13 | 123, 59 |
| | 28 | 22, 10.9; 22, 6.3 | 16, 13 | 61, 44 |

Nice -10 stays, because only it met the limit for reads, as in [an earlier test](mass-rollout.md#thread-priorities). The host's contention favoured that run, so the comparison of reads is open. Nice -15 also needs another `LimitNICE` in the systemd unit.

## What stands in the way

**Write p99 misses 50 ms.** The three complete runs had no sync over 25 ms, no write that waited for an epoch, and apart from the second item below no task over 18 ms of CPU time. Nearly all slow writes were within a second of a new image.

1. **A node loop gets at most half a CPU**, because it shares one with a busy read loop, and it needs a fifth for the writes alone. A burst of 50 ms therefore takes over 150 ms to drain. Meanwhile more rows are pending, and their reads wait on the same loop.
   In one such episode on three stores, the loops ran for 30 to 45% of the time and waited for a CPU for most of the rest.
2. **Nodes get a mass promotion up to 0.2 s apart.** Clients learn it from the first, and the others hold their reads of the new routes on the node loop. The last step of the routes, which also answers them, took up to 32 ms.
   Not built: refusing such a read on its read loop, so that the client asks a node that has the epoch.
3. **The write path is compiled under load.** With full CPUs the optimizing compiler gets 0.15 to 0.3 CPU, so its 6.5 s take 20 to 45 s, in which the node loop needs up to twice its time. `JitWarmup` has no replication.

The reply to a mass promotion takes 8 to 11 s, because it [waits for the delegates' manifests](bugs/outage-after-mass-promotion-hides-manifests.md). The new routes are served after about 1.5 s.
Faster fetches would concentrate 1.3 s of the registry's CPU time in the window of the promotion, so their pace is unchanged.

Two local runs of nice -10 and -15 on three stores showed nothing: both had write p99 of 150 to 400 ms throughout, with the compilers starved, for an unknown reason. A later profile of the same code had no new cost.
