# Hedging and silent nodes

## Problem

With one store node killed, paused or cut off, p99 must stay under 10 ms and reads must not fail. Yet hedges must not multiply the
load when every node is slow.

## Choice

A plain budget of 10% cannot cover a paused node, which holds a third of a busy client's reads until it is noticed. So there are
two mechanisms. A late read is hedged for one token. A node that has sent nothing since a late read was sent becomes suspect:
it gets no more reads, and one token pays for all that it holds. The delay is twice a running 95th percentile of the replies
that calls used, so one slow node does not raise it.

## What went wrong on the way

- The first rule for silence was "nothing received for one hedge delay". An idle node that had just answered a probe met it again at
  each check of an old read, so a frame lost by a shard's only reader was never repeated. I first blamed a lost probe; sending
  more probes did not fix the test. The rule now compares with the read's send time.
- With 100 clients starting on one loop, up to 726 reads timed out. Timers counted against the loop's 1 ms task budget, so a busy pass
  ran one task, and each new connection needs several. The budget now starts after the timers, and a backlog gets as much time as
  the rest of the pass. The slowest read of the first second, in alternating runs: 758, 438 and 842 ms before; 142, 138 and 190 ms after.
- After such a start the delay stayed high for seconds at 100 reads/s per client, because it fell by 1/256 per sample. It now falls by
  1/32 when a sample is below an eighth of the estimate. Only a test in virtual time shows this change by itself.
- Rows in flight when their primary failed were read after 0.75 and 0.89 s, and writes stall for about 1.4 s. The default read
  timeout therefore went from 1 s to 2 s.

## Measurement

A throwaway open-loop driver on one loop against 3 registry and 4 store processes: vectors of 80 features, about 430 rows/s written,
three values of each vector checked, one of them against acknowledged writes. The machine was shared, at a load average of 31 to 54 on 32 vCPUs,
which inflates every tail. The table has p99 in ms for 10 s windows. A pause is SIGSTOP for 6 s.

| Clients, vectors/s | Windows without a fault | With a pause | With kill -9 |
|---|---|---|---|
| 4, 20,000 (no writes; before the loop fix) | 4.9, 5.0 | 5.4 | 5.9 |
| 4, 20,000 | 1.6 to 2.9 | 3.1, 3.4 | 2.9 |
| 100, 10,000 (before the loop fix) | 6.1, 7.3 | 10.4 | 11.5 |
| 100, 10,000 | 6.2, 7.5 | 13.7 | 12.0 |
| 100, 10,000 | 1.7, 1.8 | 51.8 | 10.1 |
| 100, 10,000 | 2.1 to 2.7 | 8.7, 3.9 | 6.7 |

No answer was wrong, and no read failed during a fault. With 100 clients on one loop the limit was missed in three of four runs.
Where the driver recorded it, the loop itself had stalled. It spent about 10 ms of CPU in one pass at a first fault, probably because
every client ran its failure code before that was compiled; a second pause in the same process cost less. The 51.8 ms window held
one gap of 111 ms with 11 ms of CPU, whose cause was not found.

## The delay on small machines

On one-core machines with 75,000 rows/s, three delays ran side by side on 16 client machines each, once. The figures are quartiles of the machines' median window p99.

| Delay | p99, ms |
|---|---|
| Twice the 95th percentile | 8.8, 9.1, 10.8 |
| The 95th percentile, at least 3 ms (chosen, then reverted) | 6.1, 7.2, 7.9 |
| 0.7 times that percentile | 6.1, 6.7, 9.1 |

The shorter delay hedged up to one read in 17 wherever that percentile exceeded 3 ms, and that includes a large machine near saturation, where each hedge
lengthens the queue. `dense.yaml` at 1,200,000 vectors/s had windows of 41 and 20 ms with 1.11 messages per vector, and with twice the percentile 18.8 (the mass rollback) and 4.8 ms with 1.02.
That is one run each, and the first had four times the wait for the host's CPUs. The delay is twice the percentile again, which gives up 2 ms on one-core machines.

## Stores that stall

On 151 machines, six of 36 stores lost 10 to 46% of their time to their hosts, and reads had 0.9 times the echo's p99. Three things kept the client from doing better:

- It steered by the mean round trip, but dropped an overtaken attempt before its reply came, so the mean missed the long stalls. The rest added less than the 2 ms at which the zone gives way.
- Twice the 95th percentile is about 10 ms there, so a hedged read missed the limit anyway.
- With only three readers it sent no pings, so the first hedge had to open a connection.

`LargeClusterTest` models a cell in virtual time: three nodes in three zones, 12 clients with 80 reads/s, round trips of 1.2 ms plus an exponential 1.2 ms, and stalls of an exponential 12 ms. One seed, 30 s.

| Each adds to the one before | One node stalls 25% of the time: p99, p99.9 in ms; its reads; messages per read | All stall 5%: p99, p99.9; messages |
|---|---|---|
| Before | 12.8, 19.7; 12.6%; 1.017 | 11.8, 15.2; 1.021 |
| A lost hedge raises the node's cost (`LostHedges`) | 7.4, 13.0; 2.1%; 1.006 | 12.3, 15.2; 1.022 |
| The delay's multiple follows the client's rate, 1.1 at 80 reads/s | 6.9, 9.0; 5.5%; 1.054 | 7.8, 10.6; 1.070 |
| It is that low only while half of the recent hedges win | 7.3, 10.8; not recorded | 8.1, 11.6; not recorded |

Steering cannot help when all nodes stall alike, and the short delay cannot keep reads off a bad node, so both stay. Without the last step, a quiet client on healthy nodes
(`clientsKeepFewConnectionsAndLoadTheNodesEvenly`) sent 1.027 messages per read, and with it 1.001. The runs on processes below predate that step. From 900 reads/s the delay is what it was, so the collapse above cannot return through busy clients.
Thousands of quiet clients near saturation would add up to 6% if their hedges win; that was not measured.

Letting the balancer choose a preferred node among three readers failed `opensConnectionsOnDemandAndClosesIdleOnes`: a burst no longer spread. Those readers are only pinged.
No choice of store helps a read whose own machine is stalled.

### On processes

`genlock bench` with six stores, 120 clients, 10,000 vectors/s and no writes ran on an idle 32-core machine, for 10 s after a warm-up of 5 s. SIGSTOP paused two stores for 25% of the time and the others for 1%,
for an exponential 12 ms each time. The echo's servers were paused likewise. Three alternating runs:

| | p99, ms | p99.9, ms | Messages per vector | The echo's p99, ms |
|---|---|---|---|---|
| Before (29e4597b) | 3.54, 3.52, 3.54 | 6.6, 9.0, 6.5 | 1.054, 1.052, 1.054 | 26.8, 25.3, 25.5 |
| After (3b8a5621) | 3.33, 3.33, 3.42 | 7.2, 6.4, 7.4 | 1.010, 1.048, 1.046 | 29.1, 28.8, 22.3 |

**That is almost no gain.** With round trips of 0.3 ms both versions hedge at the minimum of 3 ms, and both beat the echo. I expected 1.01 messages in every run.
Caches that were still joining after the short warm-up would explain the other two, but that was not checked.

On 122 small machines (3b8a5621, 26,000 vectors/s, 100,000 rows/s, one run of 60 s), p99 was 15.9 ms and the echo's 18.9 ms. The stores with much stolen time had 16% of the slowest 1% of reads, and 63% of the echo's.
On 1,000 machines at 250,000 vectors/s, p99 was 9.7 ms and the echo's 12.8 ms, and those shares were 29% and 82%. The old client ran on neither.

### What stands in the way

On 1,000 machines, 74% of the slowest 1% belonged to client machines with much stolen time. On 122, 54% did, for the echo too, and a read at p99 started 4.4 ms late, spent 10.0 ms in the network and the sockets, and only 0.75 ms in earlier attempts.
With 1.018 messages per vector, few hedges of those reads can have won, so a shorter delay would add packets to the machine that is late.

A client process took 437 µs of CPU per vector, and the echo's client 296 µs. Decoding and the benchmark's check of the values take about 70 µs of the difference. In 55 s of one such process on a large machine,
the loop had 93% of the CPU time, with two wake-ups per read. The compiler had 3%, and there was no collection.
