# The run on 1,000 machines

## The question

[151 machines](delayed-replicas-on-small-machines.md) gave each store and client its full load, and processes on one machine cover the protocols' rules. Neither shows what grows with the number of machines:

1. Can 12 voters feed over 200 delayed replicas with 100,000 rows/s, with write p99 below 1 s?
2. With 3,000 client processes and 250,000 vectors/s, what is read p99 beside the echo, and where does the time of the slowest 1% go?
3. How long do a mass promotion and a revoking rollback take to reach half, 90% and all of the processes, and does the fence hold?
4. Do the promises hold when 5% of the stores and the registry's leader are killed, and a zone is cut off?

The brief states its target for 1,000 machines, so no smaller cluster answers these. The clients get one core each, to keep the cluster small.

There is time for one such run, so a rehearsal comes first: 12 voters and 24 replicas, each machine with its full load. It asks whether forwarding and cells, which have run only in the simulator
and on one machine, keep up where packets and bytes are expensive.

## The rehearsal

Commit 3b8a5621 ran on 122 machines, with 26,000 vectors/s from 312 processes. No answer was wrong.

| | p99 of the windows, ms | Write p99 |
|---|---|---|
| Every replica holds everything | 13.9 to 20.5; the echo 16.9 to 22.4 | 1.56 s |
| 7 cells, outside the faults, on quieter hosts | 7.8 to 11.3, and 15.0 in the window after the cut | 3.8 s with the faults |

Zone c was cut off for 45 s, during the revoking rollback. Its one client machine got its last answer under the revoked manifest 2.67 s after the acknowledgement.
99.68% of the reads succeeded, and the failures equal that machine's share. Two stores and the registry's leader were killed. The history check passed 402,971 calls.

## The run

Commit 8411b164 ran once, with 100,000 customers (9.05M rows), 12 shards for each keyspace, and 73 cells. The warm-up took 60 s, the measurement 80 s, and the echo followed on the same machines.

| Machines | Cores each |
|---|---|
| 5 registry nodes, 12 voters and the driver | 4 |
| 228 delayed replicas, 3 writers and a second caller of the history check | 2 |
| 750 client machines, with four processes each | 1 |

### Where the time goes

The limit is the echo: requests and replies of the same sizes between the same machines, to servers that do no work. It does not hedge, so its tail is no lower bound.

| | Genlock | Echo |
|---|---|---|
| **Read p50; p99; p99.9, ms** | **2.54; 9.73; 28.4** | 2.53; 12.8; 34.6 |
| p99 of each 10 s window, ms | 10.5, 11.5, 9.6, 8.7, 9.3, 9.3, 9.5, 9.7 | 12.1 to 13.8 |
| Success; wrong answers | 100%; 0 | |
| Write p50; p99; maximum, ms | 659; 864; 1,065, of which 500 are the delay | |
| The typical read: late start, network, store, the rest, ms | 0.30, 2.03, 0.04, 0.06 | 0.27, 2.16, 0, 0 |
| The slowest 1%, likewise | 4.9, 10.5, 0.7, 1.2 | 1.7, 20.3, 0, 0 |
| Client machines: computing, sending (kernel), disk, stolen, idle, % | 13, 14, 0, 2, 72 | 9, 11, 0, 2, 79 |
| Replicas, likewise | 14, 28, 0, 4, 54 | 6, 19, 0, 4, 71 |
| Voters, likewise | 12, 29, 2, 3, 55 | 8, 23, 0, 3, 67, without any writes |
| Registry nodes, likewise | 3, 5, 1, 1, 91 | |
| Share of the slowest 1% on client machines that lose time to their hosts | 74% | 34% |
| The same for stores | 29% | 82% |
| Phase: half, 90% and all finished, s | | Why the last were last |
| Load of 9.05M rows into 240 stores | 60.6, 61.4, 61.4 | No tail. It took 58 s with 36 stores, so the replicas are not the limit. |
| Opening the readers of 3,004 processes | 3.6, 4.8, 8.3 | Not determined |
| The slowest backfill, by shard | 0.08, 0.24, 0.96 | Not determined |
| Mass promotion, until each client has switched | 1.57, 1.92, 2.66 | 1.4 s is the command itself |
| Revoking rollback | 0.33, 0.37, 0.54 | 0.3 s is the command itself |

The CPU shares cover the whole measurement, and idle machines wait for requests. Stores and echo servers shared machines, and the idle stores kept polling during the echo.
The last answer under a revoked manifest came 0.24 s after the rollback.

**Two of eight windows missed 10 ms:** the first, and that of the mass promotion. In both, the benchmark's own workers linked code on their read loops. That is fixed since, and its effect is unmeasured.

**0.8% of the reads failed in the warm-up**, 121,470 in all: 62,360 as `OVERLOADED`, 32,707 as `UNAVAILABLE` from lagging replicas, 25,508 in late workers, and 895 by timeout.
The cause is unknown. Writes began at their full rate after idleness, the cells formed, and this network delays the first packet to each peer.

### Faults

A second run took 180 s. At 125 s, 12 of the 240 stores were killed, one of them a voter, and at 151 s the registry's leader.

| | |
|---|---|
| History check of two callers, one in zone c | 357,078 calls, no violation |
| Reads | 99.992% succeeded, 99.87% in the worst window, none wrong |
| p99 of the first 12 windows, with the mass rollout | 7.3 to 8.7 ms |
| p99 of the next six | 48, 285, 13, 71, 12 and 11 ms |
| Rows saved | 98,794 of 100,000 a second; 2,199 writes were refused as `OVERLOADED` |

This run has two flaws.

- **The read figures cover 207 of the 750 client machines.** The other result files were too large to copy, and we released the machines before we saw that. The missing ones are no random sample,
  because errors and slow reads make a file larger. They include the client machine in zone c.
- **The zone cut came late and unevenly.** It was meant to span the rollback at 52 s. The caller in zone c was cut off from 88 to 131 s, but the registry's leader, also in zone c, led until 135 s.
  So the cut overlapped the kills, and only the rehearsal tested the fence under a cut.

## What stands in the way

The store has 0.04 ms of a typical read, and 0.7 ms of the slowest 1%, so a faster store gains nothing here. Hedges and steering already halve the network's share of the tail.
What is left is on the client machines: three quarters of the slowest reads come from those that their hosts stall, and a client takes 407 µs of CPU per vector against the echo's 283.
After a failure, reads wait for replicas that lag: earlier attempts are 56 of the slowest reads' 93 ms.
