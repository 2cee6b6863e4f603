# Data versions in the shards

## Problem

A `replace` load wrote into the served tables and then deleted the absent keys from outside. It was visible while half done, lost to the rows that it should replace,
collided with other loads, and could not be undone. No key could be removed. This entry covers the store's side; `data-changes.md` has the registry's, `row-removal.md`
and `archives-and-purges.md` the storage, and `data-checker.md` the checks.

## Naming the tables of a version

Log entries are physical, and a checkpoint is fuzzy and repaired by replay, so a switch must be safe to replay over a copy that is partly newer. These options were compared on paper.

| Option | Result |
|---|---|
| A table id for every (view, version), from the registry | Every read needs a second mapping, and the image grows with views times versions. |
| Two slots per table, and a bit that says which is served | The bit must be known to build pending keys, also for entries after an uncommitted switch. |
| **The plain id always names the served rows, a high bit the staged rows, and the switch renames** | Chosen. The read path, status and samplers are unchanged. |

A rename is safe under a fuzzy scan only if the scan follows table objects, and labels each with the id that it had at the header's index. A source table that is archived during
the scan is the exception: it is drained and dropped, so the scan restarts on the archive and labels the rows as the archive's. The first idea, to keep the old label, was wrong:
late rows in the archive would have overwritten newer ones in the restored table.

A switch makes every key of its views pending for one entry. Switching by epoch was never an option, because two readers would disagree for up to a lease.

## Which written rows a version gets

The design said "the files' rows plus the rows dated after the as-of time". Taken literally, reloading last week's good snapshot keeps this week's bad one, whose rows are dated later.
A version's rows up to its own as-of time are loaded and the others are written, so no flag per row is needed to tell them apart. A merge copies only the written ones.

A rollback also needs the writes that the bad version's floor ignored.

| Option | Result |
|---|---|
| Keep each replaced version in memory, and keep writing to it | A daily load and a 7-day window cost 7 more copies in memory. |
| A table of all written rows beside the versions | Doubles every streamed source. |
| **Append an ignored write to the newest archive that accepts its time** | Chosen. It costs no memory, and that archive outlives every other that could need the row. |

The price is that a replay of old rows grows an archive until it expires, because an archive has no index.

## Corrections

The first rule ordered rows by correction epoch before event time, with later writes inheriting the epoch. It commutes within one table and fails between two: after a load, a stream write
has epoch 0, and a rollback preferred an old correction to it. Two reviews found this independently, before any code ran. A correction now takes the *position* of the row that it replaced,
so later writes win in any table without a trailer, and expiry and as-of floors treat it as they would have treated the replaced row.

That alone blocks a key's stream for up to 5 minutes after a row from the future is corrected. Writes dated between the correction and that barrier therefore inherit the trailer, unless they have exactly the
replaced row's time. Of two bad rows from the future, that recognized only the later one's replay, and the earlier one undid the correction.

| Option | Verdict |
|---|---|
| No inheritance | Safe, but blocks the stream after the commonest correction, that of one future row. |
| Refuse rows that are still in the future, or were created before the correction | Stateless, but a replay that is pushed anew after its event time passes both tests. |
| A list of the superseded future times | Exact, but unbounded under a producer whose clock is ahead. |
| **The earliest of them, in the trailer** | Chosen. The stream continues up to that time. A future row that loses rewrites the winner's trailer. Only keys with several future rows pay 32 bytes. |

## Erasure and future rows

An erasure must take rows that were dated up to 5 minutes ahead, and must accept a new row dated one second after it. Ignoring everything for 5 minutes was simpler and surprising. Instead a row
that is written within that margin after an erasure carries the erasure's epoch in its trailer, and an erased row that no sweep has reached counts as absent.

## Retention

A floor stored per source was replaced by the shard's newest entry time, which already is replicated, and a floor in the image for retentions that were lengthened. The simulator then found two things that the
design had missed: expired rows returned from the staged table at a switch, and from the new shards of a reshard, which swept independently. Both tables are now swept together, and expiry pauses during a reshard.

With 50,000 new keys a second and a retention of 30 s on three stores, tables stayed at 777 to 779 MiB from the second minute to the 21st, and disks between 1,153 and 1,828 MiB. No call failed, and no read was wrong.
The machine was shared, at a load average of 30 to 50.

7,500 more seeds found two further ways for an expired row to return, as `STALE`. A write that had lost in the served table still entered the staged one, and the merge then skipped the winner because it had expired. And a version that was
archived after its retention was lengthened had no floor of its own. Four of those seeds (3000240, 3003606, 3003829 and 3006114) reported a superseded count that the checker did not expect. The store was right: the checker applied an
erasure only to source generations that some call had read. It now applies it to every generation that is written, and all four pass.

Lengthening a retention first set the floor 3.1 s ahead, to what a primary with an outdated image could still remove. That dropped unexpired archived rows in a rollback, and ignored current writes after a short
retention. It also assumed that such a primary stops when its lease ends, which nothing enforced: a store that was cut off from the registry swept on. Now removal lags by the fence time and needs a lease, so the floor is
exact. Lagging only sweeps and merges failed 2 of 200 seeds: a load's row was ignored, and an older expired row then returned from an archive. Loads lag too. The checker no longer allows any loss of an unexpired saved row.

With slower commits, 2 of 1,000 seeds returned a removed row as `STALE` after a switch. A merge had read its page, a sweep removed the row, the retention was lengthened, and the page then passed the lower floor.
A merge now restarts when the retention is lengthened. Another seed served a superseded replay: it had entered the staged version while its successor was only in an archive, and the successor
expired before the merge. A merge that omits an expired row now removes the written row that loses to it.

## Speed of a replace and a rollback

One run each, on 32 cores with 12 for six stores. Reads are 250,000 vectors/s and writes 100,000 rows/s unless stated.

| Variant | Rows | Replace, rows/s | Rollback | Write p99 |
|---|---|---|---|---|
| First version | 15M | 202,000 | 69 s | 196 ms |
| Entries and the client's window three times as large | 15M | 252,000 | 60 s | 769 ms |
| The same, and 60% instead of 40% of the loop for merges | 15M | 231,000 | 59 s | 1,321 ms |
| Workers run during the commit, on 8 pages; 16 ms per entry. 4 columns instead of 6, 50,000 vectors/s and 20,000 rows/s | 40M | 528,000 | 52 s | 246 ms |

With one record per row, and a queue and 512 KiB of each entry for the load alone, the 40M rows of 4 columns took 86 s under the full load (464,000 rows/s) and their rollback 72 s, at a write p99 of 395 ms and a read p99
of at most 4.3 ms. That is one run, in which the CPUs waited 222 s for their host, and the two changes were not measured apart. Both targets, 500,000 rows/s and 60 s, are missed.

The guess that entry size or the pacer was the limit was wrong. The workload has a string expression, so its rows went through a worker, one page for each commit, and a job began only after the previous commit.
On 8 cores with 5M rows, the pipelining alone took the rollback from 18.3 to 13.8 s and left the replace at 260,000 rows/s. The last row changes the load too, so it does not show that gain.

Two versions of 40M rows with 6 columns did not fit: about 190 bytes per row and replica need 7.8 GB per store. Both attempts failed at 90% of the table memory after 71 and 164 s, with no failed read or wrong answer.
The second ran at under 250,000 rows/s beside the full read and write load, with read p99 of up to 12 ms while the host took CPU time.
