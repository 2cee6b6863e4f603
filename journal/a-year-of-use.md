# A year of use

The goal: after 18,000 definition changes and 200,000 loads without a manual `gc`, `apply`, `promote`, read p99 and a restart take at most 1.5 times as long as on a new
cluster, or a limit refuses beforehand. **The goal is missed**, and read p99 is not measured.

## Method

`YearBenchmark` runs the real catalog on `FakeHost`: see docs/internals/benchmarking.md. It times a new and an aged catalog alternately in one JVM, three times 50 changes each. The times are
the CPU time of one thread, which also runs the background work and the fake stores. The machine had a load average of 40 to 70, and the same work varied by a factor of 2.5.
"Restart" is only the decoding of the snapshot: no JVM start, log replay or store node. Views have three features and store no derived column; there is one keyspace of three shards.

No run had both 18,000 changes and 200,000 loads, because it would take over half an hour. The runs were:

| Changes | Loads | Cleanup | Timed |
|---|---|---|---|
| 18,000 | 18,000 | `none`, `gc` | Yes |
| 4,500 | 50,000, the full rate | `none` | Yes |
| 7,200 | 80,000, the full rate | `none`, `gc` | No. Stopped early; sizes only, before fixes 3 and 4. |

## Times

New / aged, in ms, for each of the three rounds.

| Run | `apply` | `promote` | Snapshot decoding |
|---|---|---|---|
| A year, `none` | 3.27 / 10.28, 4.07 / 7.09, 1.65 / 4.40 | 1.00 / 1.86, 1.14 / 1.28, 0.47 / 0.95 | 28 / 335, 22 / 366, 23 / 365 |
| A year, `gc` | 3.81 / 4.16, 1.61 / 3.76, 1.41 / 2.15 | 0.71 / 0.89, 0.37 / 0.85, 0.35 / 0.54 | 33 / 379, 23 / 262, 19 / 281 |
| A quarter at the full rate of loads, `none` | 4.03 / 7.53, 4.51 / 7.02, 5.50 / 6.92 | 0.88 / 1.31, 1.00 / 1.28, 1.30 / 1.43 | 39 / 139, 30 / 104, 40 / 127 |

## What grows

Heap in MiB.

| Part | New | A year, `none` | A year, `gc` | Bound |
|---|---|---|---|---|
| Image | 1.6 | 26.3 | 4.0 | With `none`, only the catalog's limit: P7 keeps each admitted manifest's generations |
| The same on a store node, with what it derives | 7.0 | 165 | 28 | 256 MiB with a heap of 2 GiB. At 9 KiB a change that is about 28,000 changes, by extrapolation. |
| View definitions | 0.7 | 18.3 | 13.1 | 1/8 of the catalog's limit for retired ones, and only through `gc` |
| Manifests | 0.9 | 16.6 | 16.6 | `gc` keeps those of a deployment's last 32 promotions, and a year has 15 |
| Route histories | 0.4 | 12.2 | 12.2 | 32 steps a deployment |
| History | 1.0 | 5.9 | 6.1 | 10,000 entries |
| Saved replies | 0 | 0.1 | 1.0 | 24 hours |

Loads leave nothing behind: from 9,000 to 80,000 loads the sources with their data versions stayed at 376 KiB, and their progress at 36 KiB.
The ledger of row writes is not exercised.

## Fixes

| | Problem | Change | Gain |
|---|---|---|---|
| 1 | Each `apply` measured the whole catalog twice for its growth, and the quota measured it again if 10 s had passed: 88% of its profile | `CatalogMeter` measures the rows that differ between two versions. It retains the last measured version. | With fix 3, after 900 changes: from 60, 74 and 61 ms to 5.7, 5.6 and 4.2 ms. On a new cluster: from 34, 30 and 28 ms to 7.1, 4.0 and 2.8 ms. The two processes ran at the same time. |
| 2 | Each load compiled every view generation of its source: 22% of its profile after 900 changes | Column ids are kept for each definition | Not timed alone. `CommandCostTest` shows under a fifth of the allocation with 100 views. |
| 3 | The retention check and the memory report scanned all generations | Lookups, and only the changed views | Not timed alone. The retention check was 10% of the profile of `apply` after 5,400 changes. |
| 4 | `apply` visited every admitted route twice: 48% of that profile | `AdmittedViews` keeps the view names of each deployment | Not timed alone. The share is 34% over a whole year, and no longer depends on the routes. |

Wrong guesses: the first cache of fix 2 never hit, because `CatalogEditor.getViewDefinition` returns a new instance for each call. The first meter summed the rosters by row,
but their decoded form shares member lists, so they are still measured whole.

## What is left

- Run the full size on a quiet machine, and measure read p99 and a real restart with an aged catalog on real store nodes. Their cost with 18,600 generations is unknown.
- `MemoryEstimator`, `MemoryAdmission` and `ShardMonitor.poll` still scan all view generations. Indexes by source and of the backfilling ones would end that.
- A restart cannot be within 1.5 times while it decodes 13 to 17 times the bytes. Old definitions, manifests and route histories would have to be decoded on demand.
- Nothing is revoked or collected automatically. Revoking idle manifests would break P7. An automatic `gc` frees nothing without revocations, and would retire generations that
  the documents promise to keep until an operator runs it. Either is a change of the product's promises, and was not made.
