# Legal but extreme input

The problem: several outages came from input that every limit allowed, such as one wide view or one long pattern. Each had been found by hand, one size
at a time. `tools/extremes` draws the sizes together, against nodes with 128 MiB of heap. All times below are from a busy shared machine.

## The generator

| Option | Verdict |
|---|---|
| More actors in the simulator | Not built. It has no heap limit, gateway or CPU time, which is where these faults are. |
| Python over HTTP, on real processes | Chosen. It has no gRPC, so those paths have unit tests only. |
| Bystanders as threads | Not built. Encoding a 16 MB body holds the interpreter's lock, and would count as the cluster's latency. |
| Independent draws up to each limit | The first version. 7 of its first 19 episodes ended at the catalog's limit before they wrote a row. Refused views are now halved until they fit, which also keeps the catalog nearly full. |

Bystanders overwrite rows of one size. A stream of new keys is refused once other streams have filled the table memory, because sources have no quotas.

## What it led to

| Finding | Evidence | Change |
|---|---|---|
| One large body took the gateway's whole request budget | Even `GET` requests got `OVERLOADED`, and a 16 MB body was refused for 10 s because a bystander was always in progress | Large requests may use 7/8 |
| A read reserved by its number of values, not their lengths | From the code; no run exhausted the heap | Rows are counted as they arrive, and replies as their buffers grow. One factor for the worst case, 18 for escaped text, would have refused ordinary replies. |
| One source could fill the client's write buffer | From the code; a gateway of 1 GiB admits too few bodies for it | A reserve for sources with few bytes. Equal shares would have cut a lone load's throughput. |
| Applying or retiring thousands of views stalled their keyspace's writes for 4.4 s | The protocol loop was idle for most of it. Each compiled or dropped view makes an entry of commands, which holds no rows. | Those changes are published every 250 ms. The same seed then gave 2.0 s, together with the next row. |
| Quadratic steps on the loops | In that stall, 55 of 232 samples ended or created backfills. 63 of the registry's 407 compared columns by linear search. | Sets and maps |
| Thousands of backfills failed at once for lack of memory | Reads through the same gateway waited 3 s for their route, while the registry logged one entry for each | A node reports 32 at a time. This was not measured again. |

Putting rows into the entries of commands removes the stall altogether. That was built later, once views had no tables of their own.

Not fixed: writes of about 1 s during a reshard to many shards, and `status`, which waited 30 s behind the type checks of large applies on two overloaded cores.
Those checks share one thread, which also bounds their memory.

The simulator's test required a rollback to a stopped generation, which random changes reached so rarely that none of its 60 seeds did after these changes.
Every seed now ends with one.

A wrong guess: two stalls of 2 to 4 s looked like the effect of a scenario, but happened in the same seconds in two separate clusters.

On seeds 13 and 14, nearly every episode was refused after a few minutes, which looked like a leak of catalog quota. The catalogs held only the bystanders' two views, and
535,980 and 405,215 erased keys. The scenario dropped erasures after its apply, which the full catalog refused. One drop by hand let seed 13 continue, so the scenario now drops first.
With that order, seeds 13 and 14 ran for 9 and 8 minutes on machines of 8 cores and completed 113 and 102 scenarios; 75 and 229 were refused. Both failed on latency alone: 7 and 16
bystander writes took between 1 s and 2.3 s. Seed 17 ran for 30 minutes with the earlier order and failed likewise, with 9 writes of up to 1.5 s. Seed 16 exhausted a store's heap after 6 minutes.

## Refusals and stalls

Flight recordings of all five processes, cut to the seconds of each slow call, named the causes. These runs shared 11 CPUs with other jobs at a load average of 40 to 90, so they show causes and not times.

| Finding | Evidence | Change |
|---|---|---|
| A reshard to hundreds of shards stayed for a day, and made every generation cost 440 KB of the catalog | Seed 16 left 732 shards on 3 nodes. From then on 5 of 6 episodes were refused at their first apply. Thousands of shards had also exhausted the heap. | One replica per MiB of heap. The generator lowers a refused count in steps, so it reshards to the limit. |
| Erasures filled the catalog's share | 395,652 keys blocked every apply of seed 13 | A share of their own, 1/24 of the heap |
| Measuring a new view evaluated every column on every sampled row | Costly views over rows of 1 MB held the registry's background thread for over 4 minutes, and every apply timed out | 16 MiB of input for each source |
| A series of definition changes kept rows out of the entries | Writes of 1.3 s while thousands of views were retired | Writes share an entry with all commands but those that stage or switch a version |
| Rows of 1 MB are humongous objects in a G1 heap of 128 MiB | 85 full collections in 5 minutes of seed 13, though at most 87 MiB were live | The serial collector below 256 MiB: 17 in a like run |
| With it, the old generation of 85 MiB was nearly full | 298 full collections in 20 minutes of seed 16, after which 64 to 95 MiB were live, and one stall of 13 s. A heap dump showed 7 MiB of JAR directories, and buffers that each of nine read loops retains. | One read loop per 64 MiB of heap, and a young generation of a fifth |

Refused episodes fell from 40 to 70% to 33% (73 of 223 in 20 minutes of seed 16). Most that remain are the intended end of a scenario that fills a limit,
or meet the other worker's scenario while it does. Such an episode takes a tenth of a second, so the count overstates their share of the time.

After the last change, 10 minutes of seed 16 on the same busy machine had 45 full collections, 29 of 118 episodes refused, and one of 23,042 bystander calls above 1 s (1.02 s).

Not fixed: the registry measures and encodes each change on its loop, which takes most of a second for 64 generations of 2,000 columns, and a write through a gateway waits for it. A large row is copied about seven times
between the socket and the table. Retired generations stay in the registry's catalog for ever, at about 1 KB each.

On four idle machines, no process had exited after 25 minutes, and 34 to 37% of the episodes of three seeds were refused. In the fourth the registry's share was full after about 20 minutes, and every later apply was refused,
probably because of retired generations and manifests. That seed also had one reply of 87 MB whose body never arrived, for an unknown reason.

All four runs then ended after 30 minutes at d1e98a62 without a process exit or a wrong value, and all four failed. Seeds 13, 14, 16 and 17 had 5, 8, 12 and 7 bystander calls above 1 s. The longest took 1.27, 1.52, 2.93 and 1.68 s,
and all but one were writes. Both bystanders were mostly slow in the same second, which points to the registry's loop or a collection. Tables also reached 371 MB of a limit of 268 MB on one store,
probably because a compaction holds both copies of a table and reserves nothing.

## At cluster version 3

Seed 13 ran for 15 minutes on three cores of a machine with a load average above 100. Bystanders waited up to 13.8 s, from three causes that the fixes since 0.2.0 had added:
[a quadratic checkpoint](bugs/skipped-partitions-stall-registry.md), [a manifest decoded for each deployment](bugs/mass-promotion-stalls-registry.md) and [one large write](bugs/large-write-refuses-small-writes.md).

After their fixes, each seed ran for 500 s on the same cores. All four still failed `--max-latency 1`, and nothing else.

| Seed | Calls above 1 s | Slowest |
|---|---|---|
| 13 | 4 of 15,092 | 1.58 s |
| 14 | 9 of 14,636 | 1.74 s |
| 16 | 7 of 14,130 | 1.85 s |
| 17 | 15 of 11,252 | 4.96 s, in the run's first seconds; then 1.61 s |

None of these calls was refused first. The recordings of seeds 13, 16 and 17 show no command that held the registry's loop for a second. Whether the load of the machine explains the rest is unknown; the runs need repeating on an idle one.

The erase scenario drops erasures after its checks again, so that its apply meets the erasures of earlier episodes.
