# One overload controller in the client

## Problem

A limit by Little's law, a throttle on refusals, a hedge budget with four exemptions and a backoff timer per call each had their own idea of congestion.

- The threshold was a sixteenth of the timeout, and shedding began after half of it. With 150 ms, a new JVM took its own interpreter for an overload, and failed 1,000 to 10,000 reads.
- In an outage each waiting call backed off on its own, and each timer firing scanned all of them. That took five times the normal CPU.

## Design

`OverloadController` has one state and one rate. CoDel's test finds a standing queue, CUBIC gives the rate after a cut, and the rate times the target delay is the window.
The old throttle's curve was nearly CUBIC's already. Swift's fractional window was considered and not built: refusals are prompt, so its rate would jump from one read per
target delay to one per round trip at a window of 1. Netflix's concurrency-limits has no answer to prompt refusals either.

Blocked calls wait per shard for events. One at a time is a probe, which replaced three of the four exemptions.

## What went wrong

Virtual time, one node that answers 2,000 reads/s, and two or three times that offered. The existing tests used only a timeout of 2 s, and passed where other timeouts collapsed.

| Version | Result |
|---|---|
| Shed once a call has waited almost the whole timeout | A client just below its share queued for 1.9 s. The age of the queue now counts, not that of a call. |
| Blocked calls leave the window, and are all released when the node answers | **No answer at all** with 100 clients and a timeout of 1 s. A queueing node looks silent to a quiet client, so nearly every call bypassed the window. They now enter it again. |
| The base delay is the minimum of 20 s, as in LEDBAT | The queue became the base: latency crept from 250 to 600 ms in a minute. The target now rises only after 20 s without any timely reply. |
| Only replies that a call uses are sampled | **No answer at all** with a timeout of 150 ms: every reply came too late to be seen. I first blamed the timer that expires waiting calls, then the sample's start time. It needed late replies to count and to begin shedding. |
| Shedding starts afresh after each pause | In five of six seeds, 1 to 3 of 27 seconds had a read of over 500 ms. It now resumes at once within 4 s, as CoDel does, and the worst is 294 ms. |

| Clients, timeout | Answers/s before | After | Slowest answer before, ms | After | In the first second, before | After |
|---|---:|---:|---:|---:|---:|---:|
| 1, 2 s | 2,000 | 2,000 | 306 | 253 | 1,181 | 1,292 |
| 100, 2 s | 2,000 | 2,000 | 293 | 294 | 1,161 | **1,860** |
| 100, 1 s | 2,000 | 2,000 | 151 | 133 | 720 | **987** |
| 10, 150 ms | 2,000 | 2,000 | 23 | **44** | 85 | **149** |
| 100, 150 ms | 1,950 | 2,000 | 150 | 71 | 143 | 149 |

The price of not shedding early is a slower start of a real overload. The runs on capped links in [overload.md](overload.md) were not repeated; `SaturatedLinkTest` passes.

## Each special case, removed in turn

| Case | Without it |
|---|---|
| No pending keys at primaries while shedding; round trips of lease refusals; shedding a call that returns from a wait | No test failed. Removed. |
| One token for all reads of a silent node | 680 of 2,000 reads were slow |
| Overdue reads may return to a tried node | A lost frame was never repeated |
| No optional messages unless normal | `SaturatedLinkTest.lastingLatencyIsNotMistakenForCongestion` |
| A target that follows a long path | 10 of 2,000 reads answered at 200 ms |
| Replies after the timeout count, and begin shedding | No answers |
| Pacing after refusals | 1,000 refused messages a second, against at most 200 |
| The limit lasts while the window is full | A read of 1,374 ms |
| A probe's success releases its shard | 1,984 of 2,000 waiting reads failed |
| The hedge delay falls fast | 20 of 20 reads slow after a slowdown |
| Slow start; half of `maxReadsInFlight` for blocked calls; a refusal raises a node's cost; release on recovery; time per row; free and, while shedding, later overdue hedges | No test failed, but each has a case that a new test shows. Without slow start, three slow reads cost 4,318 of the next 5,000. |

`PendingKeyRouter` stays, because shards with few replicas still report pending rows.

## A new JVM, and an outage

32 otherwise idle vCPUs, `--fault new_server` at 10,000 vectors/s, two runs: no read failed. p99 was 84 and 98 ms in the first second, 3.6 and 5.7 ms in the second, and at most 2.6 ms later.
The first second includes the cold generator and checker. The client warms nothing up: synthetic reads need a fake node in the library, and real ones would count as use of the deployment.
On 3 busy CPUs shared with the cluster no read failed either, but p99 was 102 ms in the second second.

The margin is the cold CPU time. In three new JVMs on a busy machine, the first read cost 18 to 21 ms, the next 100 about 290 µs each, the next 400 120 to 190 µs, the next 1,500
54 to 84 µs and the next 8,000 28 to 38 µs. By that sum one thread falls 150 ms behind at about 25,000 vectors/s, which was not run. A warm-up of 2,000 reads during `connect` would be the next step.

`--fault outage` with 600 clients and 50,000 vectors/s, in CPUs of the reading loops, generator included:

| Version | Before the outage | Stores paused | Killed |
|---|---|---|---|
| Probes to any suspect node, up to 13 a second (20,000 vectors/s, saturated machine, one run) | 1.19 | 1.82 | 1.57 |
| No second probe to a silent node, and under 2 a second while disconnected | 4.59, 4.81, 4.71 | 2.40, 2.57, 2.56 | 2.20, 2.31, 2.48 |

With 40 clients on 3 busy CPUs the figures were 0.40, 0.38 and 0.37. Both predate the cancelled hedge timer, which lowers the first column.
With it, one more run of the 40 clients gave 0.33, 0.31 and 0.32. Each blocked read still wakes the loop at its deadline; expiring them in batches was not tried.
