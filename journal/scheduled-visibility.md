# Scheduled visibility

## Problem

A row was pending at every reader from its entry's arrival until the commit notice, and a read of it needed a second message. With caches on 48 one-core stores
that took 1.5 to 2% of the vectors at 10,000 rows/s, and 8.3% at 50,000, where p99 was 23 ms against 6.9 ms without writes. Relays make a commit
longer still. An echo service on the same machines showed that the second message is what costs: p99 6.1 to 6.9 ms with one message per vector, 7.8 to 8.6 with two.

## Design

Every reader switches to an entry's rows at one announced time on a reference clock. `EntryVisibility`, `VisibilityPlanner`, `CommitPromises` and `ReferenceClocks` state the rules.
A randomized model of one shard had passed 50,000 seeds with them. The code differs from that model where the table says so.

| Question | Chosen | Rejected |
|---|---|---|
| The reference | A registry process that does not lead, with the lowest id among those that answer | The leader, whose loop is the busiest. Each primary's own clock: a node would query 57 clocks. |
| The registry's load | Queries every 50 ms, or every 0.25 ms per store node: at most about 4,000 a second on one process. None while no shard schedules. | Lease traffic alone, which gives intervals of 8 ms. Stores that pass on their intervals, whose widths add up. |
| A sample | One stamp; each bound keeps the round trip that is best for it | Stamps at receipt and reply, which are microseconds apart here |
| What read loops know | A deadline on the local clock in `PendingKeys`, which they read only after a key has matched. A promise is the same deadline. | The interval itself, shared between threads |
| When a time ends | When the reader's log grows. The model compared terms, but every other way to commit needs that reader to hold a later entry. | |
| The primary's reply to a query | Its commit index while its own clock hides the entry, and the schedule | The decided index: a reader without the reference would wait until the time. |
| A new primary's promises | It appends a second empty entry, which ends them at every reader in one round | Waiting up to 250 ms, as the model does |
| A promise's length | Half the time that the entry has waited, from 60 ms on, and none while the witness's schedule lies ahead | Always 250 ms. A primary is "late" after 2 to 4 ms, so that would stall healthy writes. |
| Overwriting in place | The keys are published as pending again just before; a row is copied if a read loop is still inside | A timer at the start of the hold, which is one more wake-up per entry |
| Small shards | No time, unless readers query for three entries in a row, or for one that has stalled for 60 ms | A time for every stalled entry; see below |

A round trip that contradicts the interval proves a wrong clock rate. The node then logs a warning and hides nothing by that reference.

## What the model does not cover

The invariant is: no replica applies a scheduled entry before the reference shows its final time, except together with a later entry, which every reader must hold first.

- **Relays** copy frames that still name their origin, so they are a network that loses, repeats and reorders. A schedule counts only for the entry that the reader is about to apply.
  Times only grow and a decided one is final, so an old schedule hides for too short a time, and a lost one leaves the rows pending.
- **Scans** read the primary's applied tables, so every row that they return is visible. The first page needs a primary that no replica is ahead of: one that is undecided, or whose entry is hidden.
- **Snapshots and checkpoints** start from the applied index and copy applied rows. A fuzzy copy may contain rows of a later entry, but only if the sender has applied it.
- **Reshards** forward an entry's rows when the old primary applies it, and the switch waits for an idle primary. An import is acknowledged when the new primary has applied it. By then
  the time has passed everywhere, so a reader that has not applied the entry treats its rows as pending, on the old shards and on the new ones.
- **A data version's switch** makes every key of its source pending, and is hidden and held like any other entry. The replaced table is freed only after the read loops have left it.
- **A backfill's end** has no pending keys, so it has no time unless it shares an entry with writes. The registry hears of it after the primary has applied it, so a reader that still hides that entry is never asked for the view.
- **Erasures and write acknowledgements** follow the primary's apply.

## Attempts

**A time for every stalled entry** failed `SaturatedLinkTest`: on a congested link every entry looks stalled, and writes ended as `OUTCOME_UNKNOWN` instead of `OVERLOADED`. A small shard now
postpones only after a commit query, which shows that its rows are being read.

**The first lead** was 1.25 times the third longest of 16 replications, plus the nominal time of the notice. On 48 one-core stores with 24,000 vectors/s (one run each):

| Load | Pending | Held | p99 of the windows, ms | Write p50, p99, ms |
|---|---|---|---|---|
| 60,000 rows/s, warm, no rollouts | 0.04% | 0.3% for 2.7 ms | 10.3 to 13.9 | 332, 681 |
| 100,000 rows/s with rollouts, while two nodes were excluded as slow six times | 1.5% | 3.9% for 226 ms | 250, 32, 24, 18 | 980, refusals |

The long holds came from a stall of all stores, which the measurement's own sampling script had caused, and from the exclusions. Reading the code showed three ways in which such a stall feeds itself. Queries and replies shared the budget of 400 frames/s, in which one reply to each of 48 readers takes 135 to 270 ms, and delays the next notices.
A reply did not carry the schedule, so each read asked again. And witnesses gave promises to readers of live primaries, which then lost their decisions. Four changes followed together, so none has a figure of its own:

- Queries for which reads wait are outside the frame budget, and their replies carry the schedule.
- A relayed entry's time is a tenth of a round before the next round or half round. That wait costs no throughput, and is the margin for late notices. It does cost write latency: in the simulator, p50 is about 450 ms for calls that span all shards.
- A witness promises nothing while its schedule lies ahead, and a relayed shard's readers wait longer before they ask witnesses.
- A scheduled entry waits 500 ms for its confirmation, because the empty entry that follows makes its rows unreadable for a round.

`ScheduledVisibilityTest` with 48 stores, 4,800 reads/s and a sixth of the rows in flight, in virtual time, for 5 s each:

| Disturbance | Pending | Held | Read p99, p99.9, ms | Write p99, ms |
|---|---|---|---|---|
| None | 0 | 0.20% for 1.4 ms | 3.9, 5.5 | 510 |
| Each store stops for up to 60 ms, once in 2 s | 0 | 0.20% for 1.5 ms | 4.0, 10.0 | 741 |
| A cache pauses | 0 | 0.16% for 1.4 ms | 3.9, 5.7 | 1,607 |
| A primary pauses | 0.12% | 0.18% for 2.7 ms | 3.9, 6.2 | 1,622 |
| A primary is killed | 0.06% | 0.20% for 1.5 ms | 3.9, 5.9 | 1,623 |
| Each registry node pauses in turn | 0 | 0.25% for 2.9 ms | 3.9, 5.9 | 689 |

Those times counted from the append. Counting them on the grid of rounds lowered the write p99 under short pauses from 784 to 704 ms on 12 stores.

With 330 stores and 33,000 reads/s (3 s each), no read was pending without a fault or under short pauses, and 0.08 to 0.12% when a primary was killed or paused. Read p99 was 3.9 to 4.1 ms in all six cases,
and write p99 574 ms without a fault. During a stall the busiest store sent 588 frames/s.

**At 100,000 rows/s on 48 real machines** (one run, with those changes), 0.5% of the requests had a pending row, including a stall of two primaries, and 5% of the notices were late, by 55 ms on average.
Replication took 210 ms, because relays were bypassed 1.6 times per entry, so most entries were postponed and write p50 was 791 ms. Two changes followed, neither measured on real machines.
A relay that stalled after it had forwarded an entry was never suspended, so its group missed every postponement. And after two rounds an entry is now postponed a round and a half further,
which in the simulator lengthens a failover's write stall from 1.6 to 1.9 s and changes nothing for reads.

**A hot written row on a small cluster** was pending most of the time: `hot-key.yaml` on 6 stores at 700,000 vectors/s took 1.86 messages per vector. Its windows had p99 9.6 to 50 ms without a fault and 6.3 to 30 ms around
a kill, and a pause failed 20% of the reads. That is one run; five others were useless, because the host's CPUs were taken by other tenants. In f2f311bf a small shard therefore had times for 30 s once readers have queried for three entries in a row.
`small-hot-key.yaml` at 10,000 vectors/s, one run each on a busy machine, whose read p99 says nothing:

| | Messages per vector | The same with a paused primary | Write p50, ms |
|---|---|---|---|
| Before | 1.51 | 1.24 | 15 |
| After | 1.06 | 1.07 | 32 |

**That rule was reverted.** The hot keys of the ordinary workload met it too. On a quiet machine, `dense.yaml` at 250,000 vectors/s had a write p99 of 95 to 101 ms with it (three runs), and 49 and 37 ms
without it (two runs, the second with the longer hedge delay). Its gain had no quiet measurement. [Events under load](event-capacity.md) replaced it by a rule that measures which part of the reads an entry affects.

The threshold for a stall and for a promise was first 20 ms, which is inside the tail of ordinary commits under load. It is now 60 ms, as a precaution: write p99 on 6 stores had risen from 27 to 55 ms over a range of changes that included this one.

The client still reads a pending row from the primary. Most small shards have no times, and no quiet measurement showed that waiting at the reader is as good.

## The cost of linearizability

An experiment that breaks P3 had no pending rows and no times: every replica served its stored rows until the commit notice. It ran on 48 one-core stores with 24,000 vectors/s, 100,000 rows/s
and periodic rollouts, once. It also had the repaired relay timeouts, which the scheduled run lacked, so the difference in write latency is overstated.

| | p99 of the 5 s windows, ms | Messages per vector | Write p50, p99, ms |
|---|---|---|---|
| Scheduled | 9.7 to 14.8; 560 and 133 while two primaries stalled | 1.10 | 791; 3% refused |
| Applied at the notice | 8.5 to 13.0; no node stalled | 1.06 | 352, 631 |

In steady windows linearizability thus costs reads about 0.5 ms. The rest of the distance to the echo service, which had 7.3 to 8.8 ms in another run, is not caused by rows in flight.

## Checks

Two of three seeds of the simulator give every entry a time, up to 255 ms later than needed, so that times outlast terms. Its clocks drift by up to 1%, and its faults restart and cut off the reference.

Of 19 new mutations, 12 fail in the simulator by seed 131. Six survived 100 seeds and have message-level tests, as has the grace period, for which the simulator has no interleaving.

The nine older mutations of the commit path that were run again still fail, the last by seed 591.

**Open:** a few seeds in a thousand miss the simulator's 30 s for the final calls, such as seed 349 at the time of writing. Those examined combine batches of 64 to 256 bytes with a forced lead of 63 to 255 ms.
Merges, sweeps and scans advance by one batch per commit, and their batches do not grow with the commit's duration. The limit and the drawn leads were left as they are.

The slow commits also found a fault elsewhere: in 2 of the first 1,000 seeds a replace's switch brought back an expired row.

## Not tried

- A new primary could poll the witnesses once and multicast a time for the inherited entry. Now each reader polls them once per promise, which at 330 readers is about 1,300 replies a second until the failover ends.
- A query just before the time would make the interval as narrow as one round trip.
- A second entry in flight would remove the half round that a late entry costs the next one.
