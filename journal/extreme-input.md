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

Putting rows into the entries of commands would remove the stall altogether. It was not built, because rows are merged against the tables as they were before the entry.

Not fixed: writes of about 1 s during a reshard to many shards, and `status`, which waited 30 s behind the type checks of large applies on two overloaded cores.
Those checks share one thread, which also bounds their memory.

The simulator's test required a rollback to a stopped generation, which random changes reached so rarely that none of its 60 seeds did after these changes.
Every seed now ends with one.

A wrong guess: two stalls of 2 to 4 s looked like the effect of a scenario, but happened in the same seconds in two separate clusters.

On seeds 13 and 14, nearly every episode was refused after a few minutes, which looked like a leak of catalog quota. The catalogs held only the bystanders' two views, and
535,980 and 405,215 erased keys. The scenario dropped erasures after its apply, which the full catalog refused. One drop by hand let seed 13 continue, so the scenario now drops first.
With that order, seeds 13 and 14 ran for 9 and 8 minutes on machines of 8 cores and completed 113 and 102 scenarios; 75 and 229 were refused. Both failed on latency alone: 7 and 16
bystander writes took between 1 s and 2.3 s. Seed 17 ran for 30 minutes with the earlier order and failed likewise, with 9 writes of up to 1.5 s. Seed 16 exhausted a store's heap after 6 minutes.
