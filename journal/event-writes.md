# The cost of writing an event

## Problem

`aggregates.yaml` gives every store 300,000 event rows a second, and a third to two thirds were not saved. [Events under load](event-capacity.md) estimates 0.4 µs for applying one.
**That goal is still missed.** [Reads of aggregates](aggregate-reads.md) has the runs with six stores, and the share of the CPUs that the node loop gets there.

## Method

The machine has 32 Intel Xeon vCPUs of 2.1 GHz, and had a load average of 38 to 54. One version varied by half between runs.
So the versions ran in one JVM with a store's options, each in its own class loader, in alternating slices of 32,768 events. Only figures in one row are comparable.

`EventTableBenchmark` writes uniform keys in order of time, which hid the most expensive path. The new `EventStreamBenchmark` has hot keys, calls that overtake each other and 2% of late events.
Its argument is the number of keys, their Zipf exponent and the events in an entry. The first three rows below resemble a shard of customers, of restaurants and of zones.

## Where the time went

Three stores with two CPUs each, offered 100,000 events/s and 100,000 vectors/s, at b2fffbfe. The node loop took 0.62 cores, and 58% of the rows were saved.

| Part of the node loop | Share, % |
|---|---|
| Applying events by key | 30 |
| of which keys with a late or overtaken event | 10 |
| of which prefetching, loading records and sorting | 8 |
| Parsing entries, grouping events and applying plain rows | 10 |
| Building entries and validating writes | 19 |
| Held reads | 11 |
| Ticks, of which two thirds were for summaries | 5.5 |
| Checkpoints | 4 |

A hot key has a late event in nearly every entry. That turned its whole head into changes, split a full chunk, and rewrote its B-tree from the root.

## Changes

CPU ns for applying one event. Each column adds to the one before it.

| Stream | b2fffbfe | Late events go to their chunk alone; chunks keep room for 8; one object for a change | Index nodes change as bytes | One loop encodes an event and remembers it | A new record is written without a load |
|---|---|---|---|---|---|
| 100000,0.7,512 | 1,390 | 1,361 | 1,364 | 1,401 | 1,291 |
| 5000,1,512 | 1,620 | 1,394 | 1,358 | 1,332 | 1,286 |
| 300,1,512 | 1,166 | 975 | 910 | 902 | 884 |
| 1,1,512 | 774 | 629 | 530 | 500 | 466 |

The first step's three parts were not timed apart. The encoder's gain shows only for a hot key. The room in chunks costs 0.2 bytes for each event.

| Change | Gain by itself, ns for each event |
|---|---|
| A primary does not look up an event that is newer than its whole table | Lookup: 519 to 194 for customers, 261 to 134 for restaurants, and none in entries of 16, which calls overtake |
| The events of a snapshot descend, so they are not sorted | Load: 254 to 213, 277 to 246, 306 to 288, and 311 to 300 for one key |
| A split copies bytes, and encodes only the first event of each chunk | Load: 213 to 186, 246 to 184, 288 to 261, 300 to 227. Applying to one key: 543 to 474. |
| A tick visits only event sources; a shard's tables are found by a scattered id; a run of rows finds its table once | They were 2.2%, 1.4% and 1% of the node loop. None was timed alone. |

A second run compared b2fffbfe with the first table's last column:

| Stream | Before | After |
|---|---|---|
| 100000,0.7,512 | 1,234 | 1,291 |
| 5000,1,512 | 1,039 | 841 |
| 5000,1,16 | 1,472 | 1,270 |
| 5000,1,4096 | 1,086 | 880 |
| 300,1,512 | 961 | 721 |
| 1,1,512 | 661 | 410 |

So large keys gain 14 to 38%, and **small keys gain nothing that the runs establish**.

### In a cluster

Three stores with two CPUs each were offered 60,000 events/s, 20,000 rows/s and 50,000 vectors/s, with fewer views. Each commit ran **once**, under a profiler, and the host took 7% of the CPUs in the second run.
The later commit also has the changes to reads. Figures are ms of samples per second on one node loop.

| | b2fffbfe | Now |
|---|---|---|
| Applied rows a second, of 200,000 | 187,000 | 193,000 |
| Grouping and applying events | 249 | 198 |
| The rest of loading an entry's rows | 37 | 15 |
| Merging rows on the primary | 74 | 45 |
| Validation, which did not change | 21 | 20 |
| The whole loop | 611 | 476 |

Both runs refused writes and had read p99 of 17 to 49 ms. No answer was wrong. A comparison on a quiet machine with six stores gave no figures, because its measuring script failed.

## What failed

**Writing in place.** I expected the copies of a key's record to dominate: it is read, rewritten in a new record, and later compacted.
A prototype kept up to 254 free bytes before each record's events, replaced only its first 120 bytes, and used the length of that gap as a sequence lock. 85% of the writes took its path.

| Stream | Now | Only the start passes through the heap | In place | Bytes for each event: now, in place |
|---|---|---|---|---|
| 100000,0.7,512 | 1,742 | 1,858 | 1,529 | 46.7, 53.7 |
| 5000,1,512 | 1,535 | 1,502 | 1,409 | 34.4, 35.0 |

8 to 12% does not pay for 15% more memory in small keys, and for reads that can meet a write. Its readers did not check the lock yet, so it was not committed.

| Other attempt | Outcome |
|---|---|
| A merge sort for changes instead of the JDK's sort | 1,162 against 1,177 ns, and 776 against 787 |
| The serial collector, which has no load barriers; branch profiles | No difference beyond the noise |

## What stands in the way

**The profile is flat.** Of the node loop's 29.5% for applying events after the first table's changes, loading and storing records took 9.5, encoding 6, summaries 4, sealed chunks and their index 4, prefetching 2 and sorting 2.
One hot key, whose records stay in the CPU cache, still takes 0.4 µs on this machine. So the estimate of 0.4 µs, which counts only misses, is too low: encoding, grouping and the summary take as much again.

**A shard saves at most 256 KiB for each commit,** and a client keeps 320 KiB in flight to it. An event's row has 97 bytes, and the busiest shard takes about a third of a grouping, so it needs a commit every 80 ms.
An entry of hot rows waits for its visibility time, so its commit takes about three times its mean replication:

| Three stores, offered 162,500 rows/s | Mean replication, ms | Commit, ms | Node loop, cores | Rows saved in each window, thousands a second |
|---|---|---|---|---|
| b2fffbfe | 26 | 82 | 0.70 | 139 to 153 |
| With the first table's changes, under a profiler | 54 | 145 | 0.63 | 67 to 110 |
| Entries and windows that grow with the commit, up to four times | 59 | 150 | 0.51 | 60, then 124 to 135 |

The commit times assume that each store leads four shards with hot rows. The node loop was not saturated in any run. These are single runs of different commits on a shared disk, so they only suggest that larger entries save a quarter more. They also make each apply longer, and read p99 was 40 to 99 ms. That change was not kept.

Not tried: snapshots and checkpoints that copy chunks, which have a third of the bytes of rows; and adding sealed events to summaries in columns, for about 1% of the node loop.
The client takes 2.1 µs to copy an event to three groupings and queue it, which limits nothing here.
