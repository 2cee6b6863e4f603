# Several shard loops, and what a node does with idle processors

## The problem

One protocol loop did all row work of a store and held its lease. With 8 processors it was 91% busy at 1.24M streamed rows/s of `WriteBenchmark`, while the process used 1.5 processors.
Its profile was flat: half of it built entries, a quarter applied them, and cache misses took a third. No local change could have tripled that.

On an idle cluster a write took 8 ms, almost all of it in timers: rounds of 8 ms, the client's flush interval of 2 ms and the log's linger of 1 ms. A backfill used a fifth of one loop, however many processors were free.

## The loops

| Choice | Alternative | Reason |
|---|---|---|
| The node loop owns all peer connections | A connection per shard loop | Not built. Peers differ in their number of loops, so a receiver routes by shard anyway. One owner keeps the frame budget, the relays and the congestion control as they are. It costs two handoffs per message. |
| One log for all loops, under a lock | A log per loop | Not built. It multiplies the syncs, and changes the stored format whenever the number of loops does. The lock covers only the index. |
| A shard's loop is a function of its id | The least loaded loop | It needs no table that read loops and the disk would share. With `id % n`, a node that leads every n-th shard would have all primaries on one loop, so each run of n ids is rotated. Six shards on four loops leave two loops with half the load. |
| Clients see an image once all loops have followed it | Publish it first | The serving view then never has a shard whose replica is behind its image. A stuck loop stops the node's reads at the next change, as the single loop did. |
| The node loop ticks the shard loops | A timer per loop | A paused node loop delivers no messages, and shard loops that went on ticking would blame their peers. A late tick is also the measure of a stuck loop. |
| The table memories share their reader epochs | One set per memory | A read enters once, so the read path is unchanged. |
| With one or two processors the handoffs run inline | Separate loops everywhere | Such a node sends the same frames and syncs as before. |

A held read used to run on the loop that overwrites pending rows in place, which made it safe to skip the check of pending keys. Now its keys can belong to several loops.
It runs on the loop of its first blocked shard. For a shard of another loop it either checks the pending keys again, or waits for that loop and pins the shard, which makes it copy rows meanwhile.

The first version let every loop create a replica of every shard. The benchmark's check and 9 of 30 simulator seeds failed at once.

The limits on snapshot transfers, fetches, comparisons and coverage scans now hold per loop. The bytes of copies, the waiting writes, the uncommitted entries and the table memory are limited per node.

## Idle processors

`SpareCpuMeter` turns the process's own load into a value from 0 to 1. It shortens rounds by up to 8, raises the frame budget by as much, and gives backfills two fifths of each loop at once.
The client flushes twice per announced round, and the log lingers for a quarter of its recent idle time, so neither needs the value.

| Option | Result |
|---|---|
| Rounds of 1 ms always | A prototype had p50 1.2 ms for twice the CPU time, which a saturated node takes from its reads. |
| The utilization of the shard loop | Not built. That loop is idle while the read loops saturate the processors. |
| The machine's load | Not built. It counts processors that the node may not use. The process's load in turn misses other programs on its own processors. |
| A backfill share of three quarters | It saturated the loop, because applying three replicas' rows takes as long as computing one's. |
| Backfill steps of 16 ms, back to back | Write p50 was 56 ms during a backfill, and 11 to 21 ms with steps that shrink with the rounds (one and two runs, at a load average near 60). |

## Figures

One store on 8 processors that other programs also used, with 4M keys, took 1.11M, 1.23M and 1.34M rows/s before, and 1.61M, 1.75M and 1.80M after, in alternating runs at a load average of 45 to 63.
A single run at a load average of 15 took 2.87M. A row cost 1.07 to 1.25 µs of CPU time before, and 1.20 to 1.57 µs after.

Three stores on 11 such processors, at 100,000 rows/s and a load average of 40 to 75, gave no clear result:

| Alternating runs | p50, ms | p99, ms | Store CPUs |
|---|---|---|---|
| Before both changes | 7.4; 8.8; 17.6 | 20; 20; 45 | 1.7; 1.8; 2.0 |
| After | 8.8; 6.6; 10.6 | 23; 17; 27 | 2.3; 2.6; 2.4 |

On one store, a backfill of 4M rows took 32 s before (one run, without writes), and 7.2 and 4.8 s after, beside 20,000 written rows/s. Read p99 rose from 3.7 and 4.1 ms to 6.2 and 5.1 ms meanwhile.
On three stores with 2M rows, the spare CPU time alone, with the first share of three quarters, shortened it from 13.2 to 5.6 s (one run each).

## What is left

- No run had a quiet machine. The targets for write latency, 2 and 8 ms, and for a backfill of 10M rows, 8 s, are not shown. Neither is read capacity on stores with three or more processors.
  If a quiet run shows no shorter latency, remove the speedup of rounds, which costs a third more CPU time at a light load.
- A node with one or two processors keeps rounds of 8 ms. So do the six stores of `dense.yaml`, whose write p99 this work does not change.
- A restart still verifies the log on one thread before the loops replay it, about 1.4 s per GB, and then waits for the warm-up of reads, 4 to 6 s. In one restart with 10M rows, the loops had finished before that.
- A backfill is bound by cache misses in the replicas' tables and by the interpreter of CEL, a fifth of the loop each.
