# Events under load

## Problem

`aggregates.yaml` writes 100,000 events/s to three groupings, which makes 300,000 rows/s on each of six stores with two cores. [It failed at every rate](event-tables.md#the-workload-misses-its-goal).

A profile of three stores at 30,000 events/s showed two causes. The node loop spent 40% of its time applying events, at over 2 µs each, and 12% answering held reads. And the busy zones were in every entry, so a vector took 1.7 to 2.0 messages there, and 2.6 on six stores.

## The limit

The goal is 70% of about 1,200,000 dense vectors/s, so 140,000 on each store. The plain views and rows then take about 0.9 of its 2 cores, if a vector costs what it does in saturation.
The other 1.1 cores must cover these, whose least costs are reasoned from cache misses that overlap at about 20 ns each:

| Work on one store | Per second | Least cost, µs | Least cores |
|---|---|---|---|
| Applying an event: a slot, and a record of 5 to 11 cache lines read and written | 300,000 | 0.4 | 0.12 |
| Validating and merging it on its primary | 50,000 | 0.6 | 0.03 |
| Scanning a customer's 20 events | 140,000 | 0.7 | 0.10 |
| Reading a restaurant's or a zone's summary | 280,000 | 0.3 | 0.08 |

So the goal allows about three times the limit.

## Changes

Each figure is the median CPU time per key of `EventTableBenchmark`, with a store's JVM options. Both versions ran in one thread, in alternating slices of 4,096 operations, because separate runs on the shared machine differed by a factor of two. Only figures in one cell are comparable.

| Change | Gain by itself, in µs |
|---|---|
| Visibility times for entries with hot rows | Messages per vector at 30,000 events/s on three stores: 1.69 to 1.04 |
| An entry's events are applied by key | Write to one key: 2.30 to 0.99. To one of 3,000, which rarely repeat in an entry: 5.99 to 6.25. |
| A summary caches its rows | Read of one key: 1.27 to 0.18. Of one of 3,000: 3.24 to 0.96. |
| A head of 16 events in the key's record | Write to one of 3,000 keys, with the second change: 6.24 to 3.16. The first read after a write must add the head, which makes it about half as slow again. |
| A head is sealed without encoding it again, and a record is loaded once | 2.34 to 1.91 |
| A tile's events are added to the summary as one state | 1.78 to 1.62; for one key 0.93 to 0.83 |
| Scanning in columns: inputs go to arrays, which each function adds in one loop | Removed. 60 events: 4.38 to 3.81. 15 events: 2.32 to 2.30. 2 events: 1.00 to 1.21. |

The wrong guess about scans was that virtual calls dominate. The profile is flat: decoding takes 30%, and producing 12 results takes as long as 15 events.
The first head sealed its events from the newest to the oldest, so a head that spanned two tiles updated every suffix for each older event.

### Hot rows

[An earlier rule](scheduled-visibility.md#attempts) gave a shard times whenever readers queried three entries in a row. The dense workload met it too, and its writes became slower.
The primary now compares each entry with every 61st key that it has read, and schedules while over an eighth of 128 samples conflict. By calculation the dense workload has 2 to 4%, and the zones here over 60%.
The time is at least 20 ms ahead, because reads are held while it lies in the clock's interval and while the entry is applied. Longer entries also repeat more keys.

### Options that were not built

| Option | Why not |
|---|---|
| The newest chunk on the Java heap, changed in place | 2 KB for each large key would escape the limit on table memory. |
| Summaries off the heap | With heads, only one write in 16 touches them, and a cached row touches four objects. |
| Heads for lists, distinct counts and percentiles | A read would have to merge counts by value without changing the summary. |
| No caches of event tables | It halves the applied rows, but every keyspace of the workload has events, so each vector would take two or three messages. |
| Answering without waiting for a pending event | A read could see an event that a later read on another replica lacks. |

## Where the time goes

**The goal is still missed, and no rate passes.** Commits 6ebc13b1 (before) and 6cddc6e6 ran alternately, three times each, on a machine with 32 cores: six stores on 12 of them, 100,000 customers, no rollouts, 20 s of warm-up and 5 s at each rate.
The later commit also has other changes to the read path. No answer was wrong. The host took up to 7 of the cores in the third run of 6cddc6e6, and a time limit ended the first run of 6ebc13b1 after one rate.

| Offered vectors/s | Commit | Answered | p50, ms | p99, ms | Messages per vector | Written of 162,500 per second | Cores of the 6 node loops; of the 12 read loops |
|---|---|---|---|---|---|---|---|
| 200,000 | Before | 99.98% and more | 25 to 40 | 446 to 485 | 2.6 to 2.7 | 56,000 to 77,000 | 3.6 to 4.0; 5.5 to 5.6 |
| | Now | All | 2.5 to 4.4 | 64 to 114 | 1.08 to 1.19 | 98,000 to 110,000 | 3.6 to 3.7; 5.1 to 5.2 |
| 400,000 | Before | 54%, 87% | 170, 766 | Infinite | 2.8, 3.0 | 9,000, 18,000 | 3.7, 4.0; 5.8, 6.5 |
| | Now | All | 4.1 to 15.8 | 97 to 287 | 1.05 to 1.06 | 58,000 to 72,000 | 2.5 to 2.7; 6.3 to 6.6 |
| 600,000 | Before | 43%, 47% | Infinite | Infinite | 2.8, 2.9 | 9,000, 10,000 | 4.1, 4.3; 5.9, 6.1 |
| | Now | All, all, 94% | 13, 14, 69 | 139, 190, infinite | 1.04 to 1.08 | 55,000 to 90,000 | 2.7 to 3.0; 7.5 to 7.9 |

The quietest run of 6cddc6e6:

| Vectors/s | Stores: user, system, disk, idle | Their threads' wait for a CPU | Typical read: total; network and sockets; store | Slowest 1%: total; earlier attempts; network and sockets; store |
|---|---|---|---|---|
| 200,000 | 71%, 21%, 0.8%, 7.5% | 97% | 2.4; 1.1; 0.5 ms | 76; 30; 40; 4 ms |
| 600,000 | 85%, 11%, 0.3%, 3.4% | 85% | 13.9; 12.1; 0.6 ms | 166; 42; 114; 9 ms |

## What stands in the way

The stores are busy, and the slowest reads mostly wait before a read loop takes them. The clients are idle for over a third of the time.

- **CPU.** At 600,000 vectors/s the read loops take 12.5 to 13 µs per vector, where a saturated dense vector takes about 5. With all events, the goal would need about 16 cores instead of 12.
- **The node loop gets only 0.4 to 0.6 cores,** because it shares two with two read loops, the log and the compiler. By its time per written row it needs 0.9 to 1.0, so writes queue and time out.
- **The compiler** still took 1.0 to 1.2 cores after 20 s. The warm-up at a start has no aggregates, so runs this short understate a warm store.

Not tried, in order of promise: a higher priority for the node loop than for read loops; aggregates in the warm-up; code generated for each selection of features, since the profile of a scan is flat; and checkpoints that copy chunks instead of rows, which took 7% of the node loop.
The event rate that this cluster sustains, larger stores, `hot-key.yaml`, and the effect of the rule for hot rows on dense writes were not measured.

## Checks

`EventCrossingTest` passed 100 seeds with a backup and restore in each. At first seed 29 failed with a right answer: the client's estimate of cluster time was 55 ms ahead of the store's, and the test allowed 50. It now takes the time from the stores, without a margin.

The taxi trips of April 2020 were pushed in 120 parts, with reads after each, into a view with heads and one without. At four points, all 47,940 served values equalled those of a training set bit for bit, and the counts and maxima of 28 days equalled those of pandas.
