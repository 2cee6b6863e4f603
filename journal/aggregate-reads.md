# Reads of aggregates under a stream of events

Under `aggregates.yaml` read p99 was 58 ms or more, and a million reads failed in the warm-up. [Events under load](event-capacity.md) has the limits and the earlier attempts.

## Method

A temporary patch recorded histograms of every hold by its cause, of the lateness and duration of each apply, and of each loop task above 4 ms. It also read each thread's run and wait times.
Unless stated, the machine has 32 Intel Xeon vCPUs of 2.1 GHz and ran builds on its other CPUs. The same code varied by a factor of two there, so only large differences count.

## Why the slowest reads were slow

Three stores with two CPUs each, 125,000 vectors/s and 50,000 events/s, one store over 5 s:

| Reads | Share | Mean time in the store, ms |
|---|---|---|
| Held for an entry whose time had been decided | 10% | 21 |
| Held for an entry without a time, or during an apply | 1.6% | 11 |
| Held for an undecided entry | 0.1% | 27 |
| Sent on to the primary | 3.7% | |

So the slowest 1% were all held reads. No read waited for a lock or a summary. A hold had four parts:

| Part | Mean, ms |
|---|---|
| The width of the reference clock's interval | 2.5 |
| The timer of the apply was late, because the node loop was busy | 4.9 |
| The apply, with the answers to its held reads | 2.6 |
| The node loop answered each held read singly, at about 30 µs | 15% of that loop |

The last part fed the second: a late apply held more reads, whose answers delayed the next apply.
An apply also published its keys without the mark that makes reads wait, so those reads went to the primary, which was applying the same entry.

## Changes

| Change | Its own gain |
|---|---|
| A read waits on its read loop while an apply is due or running (`HeldReads`) | Reads that reach the node loop for a decided entry: 3,900 a second to 3 to 38. Mean hold, with the next change: 21 to 12 ms, and 4.5 in the quietest period. |
| The reference clock is queried every 10 ms instead of 50, within the same total of 4,000 a second | Width of the interval: 2.5 to 1.1 ms. It costs the node loop under 1%. |
| The warm-up at a start reads aggregates, and builds and evicts summaries | Reads that the stores failed in the first seconds: 38,000 and 54,000 to none; see below |
| A scan decodes a chunk at once, and each function adds a column in one loop | 60 events: 5.2 to 3.7 µs. 15 events: 1.92 to 1.86. 2 events: 0.72 to 0.75. |
| It decodes only the words up to its last input, and a cached row needs no copy of the head | 60 events: 3.70 to 3.64 µs. 15 events: 1.86 to 1.54. A cached row: 0.21 to 0.19. |
| A cached row keeps the states that it took from the summary | First read after a write, in three runs: 4.1, 3.6 and 4.1 to 3.5, 3.0 and 2.4 µs |

Times per key are from `EventTableBenchmark` with a store's JVM options. The versions ran at the same time on neighboring CPUs. Scans and cached rows give the least of 201 rounds.

The warm-up was compared in two alternating pairs of runs: three stores, 50,000 vectors/s and 5,000 events/s, measured from the first second.
The stores' part of a read at p99 was 94 and 17 ms without it, and 1.8 and 1.1 ms with it. The load generator was cold in both, and started reads up to a second late.
It costs every start, also without aggregates: a complete warm-up took 13.1 to 15.1 s of the process's CPU time instead of 10.7 to 12.2.

A held read begins again like a new one, so it needs no argument about linearizability. Another shard can block that attempt, as it did for 8 to 16% of them.
After three holds the read goes to the shard loop, which answers it at the next attempt.

An earlier scan in columns had been removed for its small gain. This one also copies the offsets of the inputs, so that its loops load no references and pass no barrier of the collector.

## Tried or weighed without a change

| Option | Outcome |
|---|---|
| Other loops for decoding | Now 17.6 ns for an event of ten words. An uncounted loop took 18.7, one word of all events at a time 19.4, and skipping four words 13.8, which was kept. |
| A read adds the events of a due entry itself | Not built. It would free reads from the node loop, but needs to know which rows are corrections, and whether the key's apply has begun. |
| Read loops answer held reads with pinned rows, so that no second hold occurs | Not built. A read loop that preempts the writer of a key would spin in vain, and refuse the read. |
| Visibility times for every entry with events | Not built. The customers' entries hold about 1% of the reads, and a time would make them four times as large. |
| Spreading the times of a round's entries | My guess that applies come in bursts was not supported: their lateness of 1.6 ms in a quiet period is what random arrivals give. |

One window of each run also lost 50 to 125 ms on all node loops at once, to the registry's periodic request for read statistics. That request no longer asks for them.

## What stands in the way

**Six stores with two CPUs each still miss the target.** With all these changes but the last, they were 86 to 98% busy, here and on an AMD EPYC machine with 32 cores.
That one ran 250,000 vectors/s with 100,000 customers and no rollouts, for 20 s after a warm-up of 15 s, three times each in alternation. Its host took up to 5% of the stores' time. Release 0.4.0 did not run beside them, and no answer was wrong.

| Changes | Worst window's p99, ms | Rows saved, of 162,500 a second | Failed reads in the warm-up |
|---|---|---|---|
| The first five above | 89, 78, 87 | 68,000, 95,000, 82,000 | 988,000, 95,000, 1,137,000 |
| Also pinned read loops, and the first [cheaper writes](event-writes.md) | 46, 48, 64 | 76,000, 98,000, 87,000 | 42,000, 539,000, 15,000 |

- **The caches join during the first 30 s of the load.** Until then a vector takes up to three messages, and the node loops also copy snapshots. The compiler takes half a core for as long. The warm-up's failed reads belong to this phase.
- **Reads of hot keys wait for the node loop.** At 0.55 to 0.8 cores, with applies of 3 ms, it holds a tenth of the reads for 8 to 20 ms on average.
- **Beside two pinned read loops of its own weight, the node loop gets only half a core.** A script switched the variants of one cluster, with three windows of 3 s for each. The cores are those of one store, from periods of 5 s that overlap the windows:

| Read loops | Node loop | Its cores | Rows saved, of 162,500 a second | Read p99, ms |
|---|---|---|---|---|
| Pinned | The same weight | 0.46 to 0.53 | 85,000 to 111,000 | 209, 87, 34 |
| Pinned | Nice -16 | 0.58 to 0.64 | 87,000 to 134,000 | 100, 403, 87 |
| Not pinned | Nice -14 | 0.55 to 0.64 | 106,000 to 131,000 | 102, 109, 48 |
| Both on one CPU | On the other | 0.66 to 0.81 | 107,000 to 153,000 | 70, 44, 47 |

The read loops took 0.85 cores. Summaries and cached rows were 29% of that, scans 19%, and pending keys 7%.

## Other workloads

Three stores, with the commits before and after the first five changes in alternation. No answer was wrong.

| Workload | | Worst window's p99, ms | Server CPU per vector, µs | Failed reads in the warm-up |
|---|---|---|---|---|
| `hot-key.yaml`, 200,000 vectors/s | Before | 7.0, 30.6 | 19.3, 20.3 | |
| | After | 11.1, 5.9 | 18.8, 17.9 | |
| `aggregates.yaml` with 100 vectors per call, 300,000 vectors/s, 30,000 events/s | Before | 100, 32 | 16.6, 15.5 | 6,018, 4,929 |
| | After | 78 | 13.3 | 0 |

The time for the runs ended before the second of those. `sparse.yaml`, `ranking.yaml` without aggregates, and another seed were not timed.

## Checks

`ColumnScanTest` compares scans with summaries that receive each input singly, bit for bit. The simulator's tests passed with the held reads.
Four stores with five hot keys of events ran without a fault, with a kill and with a pause: no answer was wrong, and the history of 182,767 calls broke no promise.
