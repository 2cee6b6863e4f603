# Tuning the write path

Write p99 at 100,000 rows/s was 70 to 220 ms against a target of 25 ms, and had never been profiled.

Unless stated, the runs use the dense workload with 300,000 customers, 12 server and 12 client CPUs of a 32-vCPU AMD EPYC virtual
machine, and temporary timers in the code. Variants were switched at run time on one cluster, for 8 to 20 s each and **once each**, so
medians and CPU figures mean more than p99. A call writes 100 rows to 12 shards, so it waits for the slowest of all six nodes.

## Where the time went

The starting code at 450,000 vectors/s:

| Stage | p50, ms | p99, ms |
|---|---|---|
| In the client, behind the two messages that a shard may have in flight | 7.0 | 59 |
| From the read loop to the protocol loop | 1.0 | 22 |
| At the primary, behind the uncommitted entry and the next round | 10.4 | 48 |
| From the append to the commit | 13.2 | 52 |
| of which one voter's disk append, and in that the sync | 4.2, 1.4 | 19, 8.9 |
| From the protocol loop back to the read loop | 0.3 | 11 |
| The call | 60 | 291 |

The disk was not the cause: the device answered in 0.2 ms. The protocol loops ran on 2.05 CPUs and waited for a CPU for 2.7, and the log
threads ran on 0.7 and waited for 1.8. A row then waited for three such commits in a row. About seven times a second some node also spent
10 to 100 ms in one registry message. The protocol loops' profile was flat and made of cache misses: 31% applying rows, 20% in the
network, 11% building entries, 5% scanning for checkpoints.

## Options

**A wider client window.** 16 messages per shard instead of 2, flushed together every 2 ms. The wait in the client went from 7.0 to 0.8 ms,
and the messages from 4,500 to 10,600 a second. Without the 2 ms there were 11,600, and no clear change in latency. Decoding one on a read
loop had cost 46 µs, 31% of it to parse a `@Nullable` annotation again; that is now cached.

**Rounds and syncs**, at 350,000 vectors/s with raised priorities:

| Variant | Write p50, ms | Syncs/s | Peer frames/s | Protocol, log CPUs |
|---|---|---|---|---|
| Before: rounds every 3 ms, window of 2 (another run) | 25 to 33 | about 2,700 | | 2.46, 1.13 |
| Aligned every 5 ms, 1 ms linger before a sync, deferred cache acks; twice | 24.0, 24.7 | 1,400, 1,380 | 9,800, 9,500 | 2.48, 0.74; 2.50, 0.70 |
| No linger | 25.9 | 2,570 | 9,700 | 2.53, 0.72 |
| Not aligned | 23.8 | 1,510 | 9,800 | 2.48, 0.76 |
| No deferred acks (no checkpoint ran) | 20.3 | 1,480 | 10,800 | 2.45, 0.62 |
| Aligned every 8 ms | 20.4 | 1,180 | 9,400 | 2.39, 0.52 |

I expected alignment and deferred acks to halve the frames and syncs. At 5 ms they did nothing measurable, because a commit took 7 ms and
the shards fell out of step. A longer interval was faster, since a commit then ends before the next round. It is 8 ms for a busy node, and
2 or 4 ms after a round of one or two entries, so that a single sequential writer is not slowed.

**Overwriting spare segments.** Six threads, 30 kB and `fdatasync` each, on ext4:

| | p50, µs | p99, µs | CPU, µs |
|---|---|---|---|
| Append | 957 | 1,937 | 233 |
| Overwrite (chosen) | 528 | 958 | 118 |
| Append, `O_DIRECT` | 840 | 2,535 | 153 |
| Overwrite, `O_DIRECT` | 600 | 1,260 | 83 |

`O_DIRECT` would take the log out of the page cache, which restarts and catch-up read. Zero-filling new segments would double the bytes
written while the log grows, so only a log that has been through a checkpoint gains. The format is unchanged: a segment is cut to its size
before the next begins. Deleting a segment had taken up to 42 ms, because the file system discards its blocks; files now shrink by 2 MiB at a time.

**Pacing checkpoints.** Every shard has entries in the oldest segment, so all become due together, and were written at up to 200 MB/s. At
three times the log's rate, the slowest call of a second still took 44 to 53 ms while they ran, and 30 to 37 ms otherwise. The multiple is
1.5, which lets the log exceed its limit by two thirds.

**Replacing a row.** 2,000 tables of 3,000 rows, runs of 8 rows per table, prefetched, four alternating rounds on a busy machine:

| | CPU per row, ns |
|---|---|
| New record from a linked free list (before) | 567 to 694 |
| New record from an array of free records | 548 to 623 |
| In place | 242 to 262 |

The free list was 10% of the protocol loop, but with the array most of those misses moved to the stores into the record, and the cluster's
CPU did not change measurably. So rows are overwritten in place where no reader can see it. No read loop reads source rows. View rows are
pending before they are applied, and reads skip pending rows, so it suffices that the reads from before the publication have ended. If one
has not, the entry is copied as before, and nobody waits. A sequence lock was rejected: readers would spin while the writer waits for a CPU.

**Thread priorities** of the protocol loop and the log thread, at 300,000 vectors/s without rollouts:

| | Write p50, p99, ms | Read p99, ms | Run-queue wait of protocol, log, in CPUs |
|---|---|---|---|
| Default, four times | 26 to 30, 71 to 94 | 3.7 to 5.3 | 2.2 to 2.3, 1.1 to 1.2 |
| Time slices of 1 and 0.1 ms, twice | 22 to 25, 62 to 148 | 3.8 to 4.5 | 2.2, 0.7 |
| Those slices and nice -10 | 15, 28 | 4.3 | 1.2, 0.3 |
| The same, and slices of 0.3 ms for the read loops | 19, 40 | 5.0 | 1.6, 0.4 |

Once the read loops batched their work and left CPUs idle, the difference was smaller. At 400,000 vectors/s, in seconds without a checkpoint
or rollout, the slowest call took 25 to 35 ms with default priorities and 20 to 42 ms with raised ones, and the medians were 16.7 and 14.4 ms.

At 500,000 rows/s the protocol loops are always runnable, and at nice -10 they starved the read loops: read p99 at 100,000 vectors/s was 16
to 36 ms. A loop that runs for over 60% of 100 ms therefore returns to nice 0, until it has stayed under 45% for half a second. The run at
500,000 rows/s was not repeated with that rule.

**Writes after an epoch change.** The slowest calls, 100 to 130 ms, came in the seconds of a rollout. A write from a client that had seen a
newer epoch waited for a lease request sent after its arrival. It now goes ahead with the first grant that brings its epoch. This was not timed alone.

**Status reports** summed the bytes of about 10,000 tables, which was a fifth of the time in registry messages. Each shard now keeps its totals.

## All changes together

Three alternating runs on an otherwise idle machine with 20 client CPUs, rollouts and the mass promotion included. The later commit also has
changes to reads, rollouts and JVM flags. No answer was wrong.

```sh
./genlock bench --workload dense.yaml --set entities.customer.key_count=300000 --warmup 15 --duration 20 --rate 250000
```

| Commit | Write p50, ms | Write p99, ms | Worst-window read p99, ms | Server CPU per vector, µs | vCPU wait for the host, s |
|---|---|---|---|---|---|
| `7039d2c`, before | 34.6, 19.6, 14.6 | 158, 133, 113 | 8.0, 5.6, 3.7 | 36.2, 38.1, 40.8 | 202, 152, 27 |
| `53a618c` | 14.5, 11.3, 11.2 | 57, 43, 29 | 7.4, 3.1, 2.7 | 38.4, 36.7, 36.9 | 70, 7, 9 |

The host disturbed the earlier commit's runs more. **The target of 25 ms is missed**, and writes still take about 2.8 CPUs: what the rows and
syncs save goes into about twice as many entries and messages. In traced runs the slowest calls came with epoch changes, whose lease
grants still occupy the protocol loop for 10 to 40 ms.

## 500,000 rows/s with two generations

With 100,000 vectors/s and 5 writing clients, for 10 s each:

| View rows | Acknowledged rows/s | Write p50, p99, s | Protocol loops, CPUs | µs per row |
|---|---|---|---|---|
| In place; before and after the next line | 505,000; 517,000 | 0.22, 1.8; 0.30, 1.4 | 4.69; 4.70 | 9.3; 9.1 |
| Copied | 444,000 | 0.76, 2.1 | 4.79 | 10.8 |

The loops waited for a CPU for the rest of their time, so the rate is at the limit of one loop per node, and any disturbance leaves a backlog. The
[roofline](roofline.md) is 6.4 µs. The profile: 42% applying rows, of which 17 points are prefetched misses and 10 are copies of rows whose
strings changed length; 19% building entries; 11% network; 6% checkpoints; 4% pending keys; 3% validation. After it, rows were also overwritten
in place within their size class, which was not timed.

## CPU outside the tables

These figures are CPU samples from the runs on shared CPUs that [rollout-cost.md](rollout-cost.md#work-in-proportion-to-the-change) describes.

**Frame templates.** Decoding a write cost a read loop about 30 µs, a sixth of its samples. `ClientFrames` compares the constant bytes of the
frame that Jackson would produce and reads the few fields between them, so the wire format is unchanged, and any other CBOR still goes to
Jackson. Subscribers' pings are answered on the read loop while the node has a reader lease. With 600 clients, three stores and 40,000 rows/s:

| CPU in 40 s, ms | Before | After |
|---|---|---|
| Stores: receiving frames, after the socket read | 4,343 | 1,029 |
| Stores: encoding and queueing replies on the protocol loop | 1,858 | 596 |
| Stores: requests other than writes on the protocol loop, mostly pings; overlaps the row above | 879 | 200 |
| Clients: encoding and decoding | 1,938 | 330 |
| Stores: applying rows, which did not change | 5,048 | 4,962 |
| Stores: all threads, including the changes to epochs and a different load on the machine | 69,638 | 56,090 |

The template for session writes came later and was not timed.

**Building entries.** The loop has 240 views of 10 features, runs of 16 rows, and three pairs of JVMs that ran at the same time. In the cluster
the variants alternated every second.

| Change | Loop, ns per row | Cluster |
|---|---|---|
| Fixed-width copies from one array of positions | 456 to 661, then 279 to 458 | Transforms: 34, then 31 ms per second |
| Validation by type, visiting only the set null bits | 110 to 205, then 46 to 137 | 12, then 8 ms per second |
| `WrittenRows` starts each entry with 128 slots; it had kept the size of the largest | | 640, then 155 ms per run, six stores |
| A settled roster is not recomputed at each tick | | 343 to 464 ms per run with six stores, then under 1 ms per second with three |
| A stack machine instead of closures (a prototype, dropped) | Expressions only: 334 to 458, then 374 to 461 | |

I expected the closures' virtual calls to be the cost of expressions, but one switch was no faster. In the same loop the JVM's default trap
limits gave 169 to 430 ns against 219 to 553 ns with the stores' limits of 0, and were faster in each of three pairs.

**Intervals**, with six stores and 100,000 rows/s. Five variants alternated every second for 45 s; other work made the tails meaningless.

| Variant | Protocol, log, read loops: ms of CPU per second | Write p50, ms |
|---|---|---|
| As committed | 1,616, 392, 563 | 21.1 |
| 2.5 ms of linger before a sync | 1,679, 350, 564 | 24.4 |
| Rounds every 16 ms | 1,375, 305, 554 | 24.4 |
| Never less than 8 ms | 1,573, 366, 571 | 21.2 |
| Clients flush every 4 ms | 1,619, 422, 534 | 24.9 |

None was kept. Rounds of 16 ms save 13% of these threads' CPU, but leave too little of a p99 of 25 ms.

**Writes remain far above the roofline.** In that configuration, before these changes to entries, the protocol loops spent 26% on applying rows, 19% in socket
calls and `epoll`, 10% on building entries and 5% on checkpoints. The log threads used 0.38 CPUs, of which 62% was in `write` and `fdatasync`.

## Not built

- Several protocol loops per node, each owning some shards. It is the way past 500,000 rows/s, but the lease, the table memory and the
  log all have one owner today.
- Several uncommitted entries per shard. Once a commit is shorter than the interval, the wait for the previous entry has a median of 0.3 ms.
- A binary write frame. The templates give most of its gain without a new wire version.
- A log limit of twice the checkpoints. Checkpoints take about 0.3 CPUs while they run, and would run half as often, but restarts would replay more.
