# Latency of gateway writes and debug reads

## Problem

Sequential writes through a gateway took 100 ms each and a debug read 200 ms, against 4 to 15 ms for a write with the Java client.

Each such request resolves its source or view, and the store node renews its lease before it answers, so that it sees every acknowledged change. The first
guess was that the node waited for its next periodic renewal. It did not: it asked within 10 ms. But the leader treated a request as urgent only if the
node's epoch was old, so this one waited for the routine barrier, which runs every 100 ms. A debug read resolved its view twice.

## Options

| Option | Result |
|---|---|
| Cache the resolution in the gateway, or renew only if the name is not found | Not built. It removes the registry from the path, but a node that lacks the newest epoch accepts a retired source or reads a stopped view, for up to a lease of 3 s. |
| Shorten the routine interval | Not built. Every idle cluster would pay with registry fsyncs. |
| The node marks a renewal that a client waits for, and a debug read resolves once | Chosen. What a request sees is unchanged. |

## Measurements

Three registry nodes, three store nodes and a gateway on 4 cores of a shared machine at load 30 to 45, from a cold start; 150 sequential HTTP calls for each
figure, with every read checked. The old version was not run alternately; its figures are those above.

| Round | Write p50 | Write p90 | Debug read p50 | Debug read p90 |
|---|---|---|---|---|
| 1 | 28 ms | 38 ms | 20 ms | 24 ms |
| 2 | 23 ms | 28 ms | 15 ms | 19 ms |
| 3 | 19 ms | 25 ms | 13 ms | 16 ms |

With 16 concurrent writers for 10 s: 2,740 writes, none failed, p50 58 ms and p99 99 ms.

## Cost

While gateways write, the registry commits up to 200 barriers a second instead of 10, whatever the number of nodes, and takes snapshots that much more
often. That was not measured with a large catalog. A gateway write still costs one registry commit more than a Java client's.
