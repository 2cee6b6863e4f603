# The independent fault check of 0.4.0

An independent check listed the promises of the brief and the manual, recorded what clients sent and received under faults, and checked the record against each promise.
The load program and the checker share no code with `harness`, and are not in this repository. No read returned a wrong value. The check found two bugs in `skew` and one in watches, all fixed, and one open limit of the registry.

## Method

Each cluster has three registry nodes, five or six store nodes in three zones, a gateway and a history node. Each process has its own network namespace, and each disk is an ext4 image.
Three Java clients and the HTTP gateway make a few hundred calls a second, mostly to a few hot keys. Rollouts, replace loads, data rollbacks, corrections, erasures and watches run throughout, so each fault meets several of them.

| Faults | How |
|---|---|
| Kills, SIGTERM and pauses | Of one or two stores, a zone, the history node, the clients, the whole registry or all nodes |
| Cuts | Packet filters, also one-way and random |
| Power loss | The file system is shut down without a flush, so unsynced data is lost. Of one store, all stores or all nodes. |
| Slow, full, wiped and old disks | A delay of 0.2 to 3 s in each sync; a filler file; an empty directory; an earlier copy |
| Cluster changes | Reshards, also with a kill, a power loss or a cancellation; drains; caches; delayed replicas |
| Loss of all registry disks | `salvage` from the stores and an early backup, `restore`, and a read of the rows |

Every column is a function of its row's id and the generation, so each value names its write. Aggregates are recomputed from all sent events, for each combination of the writes in flight, data versions and window starts.
The events include duplicates, late and future ones, ties, corrections, outdated corrections, retractions and moves. Training sets from the history are checked by the same models, as reads at the label's time.

To test the checker, 63 alterations each change the record in one way. Each must cause a new violation of its own rule, and in the third run all did.

## Promises and counts

The counts are those of the third run.

| Promise | Checked |
|---|---|
| P1: generations never change | 212 generations |
| P2, P7: values are of their generation, and admitted manifests are served | 93,216 reads of deployments, across 88 promotions and rollbacks and 50 revocations |
| P3: reads see acknowledged writes, and `superseded_row_count` is exact | 94,903 written and 827,048 read rows; 10,045 counts |
| P4: stale or missing values are marked, never defaulted | 56,137 rows with a bound |
| P5: no older epoch after 5 s | The same reads of deployments |
| P6: no rollback onto a gap or a missed key | 188 refused and 86 allowed rollbacks |
| Writer sessions fence and resume | 106 sessions |
| Aggregates equal a recomputation, and are `STALE` or `INCOMPLETE` when due | 41,594 rows, with all 15 functions, from 25,166 events and 2,555 retractions |
| Request views use this request and current inputs | 125,056 rows |
| Corrections take effect once and survive replays | 370 corrections |
| Replace loads and their rollbacks; one version in a read | 101 loads, 66 rollbacks, 14,050 reads of several keys |
| Erased rows leave reads, node files, the history and logs | 90 erasures, 47,348 reads, 25 file searches, 3,946 labels, 7,029 log records |
| Rollbacks restore the model; watches fire only above their limit | 123 steps; 30 bad promotions undone and 16 good ones kept |
| Labels get what serving returned | 38,957 rows |
| Logs equal what clients received, and `skew` finds nothing | 23,984 records; 23,910 vectors, and 4,504 that `skew` left unchecked |
| Reads, pushes and new clients continue without the registry | 24,232 calls in outages of 20 s |
| Reads continue through one fault | 84,984 reads |
| Rows outlive all registry disks | 63,272 rows |
| The cluster is fully replicated 90 s after each fault | 33 faults |

## Runs and findings

The machine was shared, mostly at a load average of 100 to 200 on 32 cores.

| Run | Commit | Clusters, faults | Report | Outcome |
|---|---|---|---|---|
| 1 | 5cdc94db | 3, 33 | Twice no recovery within 90 s | Open: [starved-registry-changes-leaders](bugs/starved-registry-changes-leaders.md). Later runs have at most two clusters, and the same limit. |
| | | | One rollback passed onto a missed key | Probably the rule's error: an erasure was running, and an erased key is not missed. The key was not recorded. The rule now records it, and exempts only an erasure that covers that row. |
| 2 | 5cdc94db | 2, 28 | Three `skew` commands timed out | Fixed: [skew-times-out-after-erasure](bugs/skew-times-out-after-erasure.md) |
| 3 | With that fix | 2, 33 | `skew` reported one mismatch | Fixed: [skew-misses-row-before-slow-commit](bugs/skew-misses-row-before-slow-commit.md) |
| 4 | The same | 1, 21 | 12 reads of several keys timed out when a zone failed during a switch of data versions | The [guarantees](../docs/guarantees.md#what-is-not-promised) allow that, and the rule did not. It now exempts exactly such reads. |
| 5 | a06bfcec | 2, 55 | A watch expired while all nodes were down, and left a bad model active | Fixed: [watch-forgets-counts](bugs/watch-forgets-counts.md). Before this run, the exemption of run 4 was limited to faults of stores and zones. |
| 6 | 15c9f30b, the release's code | 2, 49 | None; all 28 promises held | The checker and seed were those of run 5. Faults are timed by the clock, so this run may not have repeated that case; `PromotionWatchTest` does. |

The full `genlock verify` passed on 82f1cfc0, on a06bfcec and twice on f749658f, with 2.24 to 2.47 million calls each.

A trial run passed without one successful rollout, because the gate rightly refused them all. Each promise therefore fails the check if one of its counts is 0.

## Not covered

- Kafka and change streams, file loads, S3, gRPC, Python, Feast, TLS and roles
- Wrong clocks, damaged files, overload, upgrades, cells, and clusters of over six stores
- Faults of over 30 s, after which replicas move
- Equal event times in sources without events, and corrections that race with other writers of their key
- `drift`, and latency
- The history and logs of keys that were later erased, apart from their removal
