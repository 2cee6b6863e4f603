# Witnessed commits

## Problem

When a primary failed, the rows of its uncommitted entry were unreadable for about 1.2 s. A reader could not serve the old row, because the
primary might have served the new one, nor the new row, because the primary might still serve the old one. With one continuously written
row in every vector, five of six faults failed 2.7 to 4.1% of a 10 s window's reads. [fault-latency.md](fault-latency.md) has three rejected options.

## Design

An entry now becomes visible at a witness first, so the witnesses together know whether it is visible anywhere. `Primary` and `WitnessPoll`
state the rules. None of the rejected options in this table was built.

| Question | Chosen | Rejected |
|---|---|---|
| How reader and primary agree on the witnesses | The primary names them with each entry. The list never changes, so the next primary forwards it to a reader that lacked the entry. | The roster's durable members: the reader's roster can be older or newer than the primary's. |
| A witness's identity | Its replica id | Its incarnation: one process can drop and recreate a replica, and so forget a decision. |
| No witness confirms | After 200 to 250 ms an empty entry without witnesses follows. A reader that holds it stops relying on the list, and the ordinary rule commits both. | Changing the list of an entry, which needs a round with all readers of its own |
| The next term, which covers most of the stall | The same poll, if the term is exactly one higher and a witness leads it | The new primary polls for the others: two round trips per read |
| 5 voters | Two witnesses | Four: twice the messages, and 4 of the 10 pairs of failures block rows instead of 3 |
| Upgrade | A value of the ack's `accepted` byte, which the old decoder reads as true | Wire version 2, which would stop all servers and clients together |

A primary that is isolated between decision and confirmation still gets the clients' pending keys, because it answers other reads. It therefore
refuses those rows after 50 to 100 ms, and the clients retry elsewhere.

Rows in flight can still be unreadable until writes resume after a second failure: the primary and a witness, two primaries in a row, or all
witnesses between their ack and their confirmation. The last case is new. An isolated follower still holds its reads for 1 s.

## Under faults

`genlock bench --workload small-hot-key.yaml --fault none,kill,pause`, a8811c4 against its parent, alternately. The fault hits the hot row's primary.
The 8 CPUs were shared with builds and other clusters, **so the runs without a fault missed 10 ms too**. Each cell has three runs of one 10 s window.

| | Before: p99, ms | Before: success | After: p99, ms | After: success |
|---|---|---|---|---|
| None | 9.0, 7.5, 11.1 | 100% | 19.6, 26.1, 16.2 | 100% |
| Kill | infinite, infinite, 14.4 | 95.9, 97.3, 100% | 13.5, 15.4, 20.4 | 100% |
| Pause | infinite in all | 97.3, 96.2, 96.8% | 7.7, 18.7, 49.2 | 100% |

No answer was wrong. Without a fault p99 was higher in all three pairs. The next table does not repeat that, but a read of a decided row does now
depend on two protocol loops, which hurts most when they wait for a CPU.

A second series, with `--fault kill,pause`, was meant for quiet CPUs, but other test clusters started on them (load average 53 on 32 CPUs). The clients of both
builds shed reads with `OVERLOADED`; only the old build had timeouts. That CPU contention caused the shedding is an inference.

| | Before: p99, ms | Before: success | After: p99, ms | After: success |
|---|---|---|---|---|
| Kill | infinite, infinite, infinite | 90.47, 91.2, 86.66% | 155, 362, infinite | 100, 100, 93.92% |
| Pause | infinite, infinite, infinite | 86.09, 98.17, 96.03% | 65, infinite, 108 | 100, 96.34, 100% |

## Cost without faults

`small-hot-key.yaml` with 100,000 customers, 5,000 vectors/s, 20,000 rows/s in calls of 100 and no rollouts, in the order of the runs. The machine's other
load changed the speed of these CPUs, so compare runs with a like CPU time per vector. Frames and loop CPUs are sums over 4 stores.

| Build | Server CPU per vector, µs | Write p50, p99, ms | Read p99, ms | Peer frames/s | Protocol loop CPUs | Mean decision to commit, ms |
|---|---|---|---|---|---|---|
| Before | 449 | 7.3, 23.2 | 4.0 | 4,908 | 0.75 | |
| After | 450 | 16.1, 69.6 | 19.4 | 5,034 | 0.79 | 0.99 |
| Before | 464 | 11.1, 31.6 | 9.7 | 3,726 | 0.69 | |
| After | 285 | 4.4, 11.6 | 0.84 | 5,757 | 0.55 | 0.29 |
| Before | 280 | 4.3, 11.5 | 0.67 | 4,852 | 0.50 | |
| After | 444 | 7.5, 20.5 | 3.1 | 5,567 | 0.82 | 0.54 |

In the two quietest runs that is 19% more frames, 10% more loop CPU and 0.15 ms per write. A decision replaces the commit announcement to a witness, so only
the confirmations need more frames. Eleven earlier runs at 40,000 rows/s were useless: write p99 ranged from 33 to 783 ms, with no order between the builds.

Writing peer frames at the end of the loop pass that produced them, instead of in the next pass, should have shortened each hop. On `hot-key.yaml` at 600,000 vectors/s the
median p99 of nine interleaved 1 s windows was 7.1 against 6.6 ms, so it was not kept.

## Checks

- The simulator's probe read a key only after its acknowledgement, which is too late for these rules. It now polls two hot keys, and reads every node as soon as one shows a new row.
  Seeds 1 to 3,000 passed before the change landed, and 3,001 to 5,000 after the fix below.
- Six of the 16 new mutations fail by seed 24. `poll-next-entry` and `poll-log-match` survived 300 seeds. They and eight other rules that need several faults at once have
  message-level tests instead; those eight were not tried in the simulator.
- The first `InFlightRowsTest` failed its node at a fixed time, which met a row in flight in one of five seeds. It now fails the node after each frame of a commit. That version also
  had random rollouts, and saw the refusal of a revoked manifest take 101 ms; it now has none, and requires every read to succeed.
- Four stores were upgraded from fe7cf5d one at a time under `bench --check-history`, with a 2 s pause of a node after each: 108,607 calls, no violation. But an old node logged
  `unknown peer message kind 14` twice. Readers sent their queries to all durable members, and held a list from the time in which that node was paused. The list now names nodes. The
  repeat had 120,826 calls, no violation and no such line. Both runs had read timeouts while versions were mixed, as a shard with an old voter has no witnesses.

## The benchmark's write generator

The stall at a high skew was blamed on drawing distinct keys, which the generator does not do. It redrew up to 10,000 times per row when the view did not cover the hottest key.
It now takes the next covered key after 4 / coverage draws.

## Majority reads under failure

The client patch of 80c10e2 on a8811c4: `small-hot-key.yaml` on 3 stores, so without caches, and without rollouts; three alternated runs. The CPUs were quieter
than above, though probably not in the last majority run. Every read succeeded.

| Reads | Kill: p99, ms | Pause: p99, ms | Messages per vector | Longest write, s |
|---|---|---|---|---|
| One leased reader | 0.73, 3.9, 0.84 | 0.69, 0.95, 0.96 | 1.08 to 1.25 | 1.09 to 1.19 |
| Two nodes per key | 1.3, 1.3, 32.0 | 1.3, 1.0, 19.6 | 2.27 to 2.50 | 1.14 to 1.49 |

Majority reads do not shorten the tail under failure, and double the messages. The variant only emulates their traffic: it neither compares nor repairs copies, and commits
still wait for every reader. Their real advantage, writes that do not stall, was therefore not measured.
