# Which nodes a client reads from

## Problem

The target has 330 one-core stores that all hold every row, and 3,000 clients with 80 vectors/s each. A packet costs such a machine about 110 µs, a pure ACK too.
A client ordered nodes by a random rank plus its mean round trip above 1 ms. A node that it had never used had a mean of 0, so wherever round trips exceed 1 ms
it tried one node after another, for ever. On real machines, clients sent 1,900 packets/s for 1,090 received; an echo client sent 560 for 488.
Each read also visited all readers of each of its shards.

## Options

| Option | Verdict |
|---|---|
| One random node per client | Nine clients per node on average, Poisson distributed: the busiest has about twice the mean. |
| Reads spread evenly over a random subset of 4 to 8 | The busiest is still 35 to 50% above the mean, by the same estimate. At 50 ms between a connection's reads, each reply needs its own ACK. |
| Deterministic subsetting | Needs a dense index for each client, which nobody assigns. |
| One preferred node in a subset of three, moved by the nodes' reported rates | Chosen |

The subset is a prefix of one stable order, skips nodes that are down, and has a member in a second zone. It widens with the reads in flight, as Finagle's aperture does.
A merely late node stays in it: otherwise a hiccup of the client's own machine would open a new connection every 3 ms.

Moves have the probability `1 - low / high` (Berenbrink et al.), because all clients of a node see the same rates. The three pings every 4 s also keep the connections for hedges open.

## Results

`LargeClusterTest` with `-DnodeCount=330`, in virtual time: 3,000 clients, round trips of 1.2 ms plus an exponential 0.5 ms, the 20th second. One run each, with
hedges at twice the 95th percentile. It models no CPU.

| | Connections per client | Per node | Reads/s per node, mean 728 | Messages per vector |
|---|---:|---:|---|---:|
| Before | 48, and growing | 435 | 452 to 1,020 | 1.0004 |
| After | 4.0 | 36 | 620 to 878 | 1.0004 |

Without the balancing, the busiest of 22 nodes had 1,214 reads/s. Without the member in a second zone, reads failed when the client's zone went silent.

All clients also took their updates from the few addresses that they were given, for as long as those lived. After 30 to 60 s a client now moves once to a random node.
Commands that end sooner do not pay for a second topology.
