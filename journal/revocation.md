# Reporting a revocation without the registry

## Problem

After `rollback --revoke` of 1,200 deployments, a caller that was refused, opened the restored manifest and repeated its read needed 100 to 340 ms.
Thousands of reads failed, and tens of thousands if the registry leader then died. The benchmark had never revoked.

A read that follows an acknowledged promotion must not be refused, in any process. The client could not know that its refusal was current, so each
refused read waited for a lease renewal, and so for a barrier in the registry. The client had one route request in flight, paused 20 ms after each refusal,
and opening the replacement queued behind that. A barrier cannot meet 10 ms during an election, however it is tuned.

## Options

Only the last was built; the others fail by argument.

| Option | Verdict |
|---|---|
| Trust the pushed refusal | Breaks the promise: revoke, promote the same manifest again, and a client that has not heard of it refuses. |
| Serve the revoked route until its lease ends, and let the listener swap | Within P5, but a caller that switches only when refused meets the barrier 3 s later. |
| Hold one read per reader for the barrier, and serve the others | Keeps p99 by keeping the slow reads under 1%. They still fail during an election. |
| Acknowledge every admission only after all stores have it | Makes each promotion as slow as the slowest store: 3.1 s with one dead. |
| Delay only the admission of a manifest that was revoked in the last 3.1 s | Chosen |

## Design

Nodes keep answering a withdrawn route under their last lease on an earlier epoch. A successful reply with epoch `e` and lease end `t` therefore proves that any
revocation after `e` committed less than one fence time before `t`. `AdmissionFence` acknowledges no later admission of that manifest within a fence time of the
revocation. So a client that knows of a revocation after `e` may refuse every read that began before `t`, with no message at all.
A quiet reader has no recent reply. It sends its read under the old route, and the reply supplies the proof. After that lease, the barrier applies as before.

- The reply to any change acknowledges the earlier ones, as the history checker assumes, so the fence holds all of them. Queries are not held.
- Every registry node tracks revocations as it applies them, so a new leader needs no replicated state. After a snapshot it knows none, and waits once.
- The state of a revoked route carries the active route, if the token may read it. Opening that manifest completes locally and registers in the background.
- Confirmations of refusals have their own request queue.

Without the fence, the history checker reports P7 in 1 of 120 simulator seeds.

The remaining gap: a reader whose first read comes over 3 s after the revocation, during an election, waits for the election.

## Results

`sparse.yaml` with 100,000 customers: 600 clients, 50,000 vectors/s, 100,000 rows/s, a definition change every 9 s and windows of 2 s. Three runs on
32 otherwise idle vCPUs, before the hedge delay was halved. Latency includes the refusal, the opening and the repeated read.

| | Worst window p99, ms | Failed reads |
|---|---|---|
| Windows without a change | 0.8 to 1.1 | 0 |
| Mass promotion and rollback with `revoke` | 3.4, 3.3, 2.8 | 0 |
| The same, and the leader is killed at the acknowledgement | 2.8, 2.4, 2.5 | 0 |
| The first window of the cluster, with its first definition change | 3.3, 4.2, 3.7 | 0 |

The parts were not timed separately.

## On one core

With six clients on a one-core machine and only C1, windows with a mass change had p99 of 26 to 42 ms. CPU time per reader under C1, on a busy machine,
from the first to the sixth hundred of readers:

| Step | Thread | µs |
|---|---|---|
| Decoding the manifest, 13 kB; the benchmark's stand-in for reading the model | Loader | 1,800 to 610 |
| Planning it | The caller's, which is the loop after a refusal | 1,200 to 330 |
| Decoding the route, and binding it | Loop | 1,000 to 180 |

I had expected fingerprints to be most of the planning, but those figures already have cached layouts. Plans are now cached per manifest, so a rollback only binds.
The benchmark fetches and opens at nice 10, as a model server would. That is a change of the set-up and no gain of the client.
