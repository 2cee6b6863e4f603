# Forwarders and cells

## Problem

Every delayed replica got every row from the shard's primary. At 240 stores and 100,000 rows/s, each of the 12 voters would send about 133 MB/s, on machines where a megabyte costs 12 ms of CPU.
Each replica also applied all rows, although its model servers read a few views.

## Options for the fan-out

Only the chosen ones were built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| A tree whose inner nodes answer polls as a voter does | A second hop doubles the uncertainty of the voter's clock, and so the share of reads that wait for an entry. It also puts forwarders into the safety argument. |
| The voter filters for each cell, and one member forwards | A voter would send 44 MB/s when all deployments read all streams. |
| The voter adds the entries whenever a replica lags | Needs no state, but under overload all replicas lag, and the voter sends 133 MB/s again. |
| **Times and closures from the voter, entries from a forwarder** | A committed entry is the same everywhere, so a forwarder can only delay. The voter's bytes do not depend on the cells. It still answers 2,280 frames of polls per second. |

A group has as many members as there are voters, and each member forwards one primary's entries, so all send about as much as they receive. Choosing forwarders by hash would give some nodes four such duties.

## Options for adding a source to a running replica

| Option | Verdict |
|---|---|
| Rebuild the replica with the new set | Copies all of its sources for each change. |
| Load a snapshot into a second state, and merge it | Needs a second log, and a merge of versions, columns and event summaries. |
| **Pages from a voter, each loaded at the index at which it is exact** | A voter is half a second ahead, so the replica has not passed that index. No row is ever ahead or behind. Only voters can be donors. |

A replica applies the commands of every source, and only the rows of its own. The views of any other source are published with version 0, so the lookup that finds a table is also the check that the replica holds it.
The read path did not change, and no race can turn a missing source into `NOT_FOUND`.

Clients get each node's sources, not the cells of each deployment. So a promotion changes no assignment, and deployments with equal sources share all their cells.

## Measurements

These are counts from the simulator, over one simulated second. It ran 240 stores with one keyspace of 12 shards, 100,000 rows/s of about 80 bytes, 120 streamed sources, and 1,200 deployments with Zipf traffic.
Their manifests were drawn with the weights of `dense.yaml`, and one source stood for all that are not streamed. Figures are the mean, and the maximum in brackets.

| | A voter sends, MB/s | A replica applies, rows/s | A replica sends, MB/s |
|---|---|---|---|
| Without forwarders (calculated) | 150 | 100,000 | 0 |
| Forwarders alone | 14.2 (17.7) | 96,000 | 7.3 (9.3) |
| 73 cells | 13.9 (16.9) | 18,000 (27,100) | 1.9 (4.0) |
| 73 cells, all deployments on the same 8 streams | 14.2 (17.0) | 5,600 | 1.1 (3.3) |

If those shared streams carry all writes, cells gain nothing, and the second row applies. The 9 replicas of the reserve apply every row.
A voter sent 2,360 frames/s and a replica 340. The busiest deployment got 35 cells. A promotion of all deployments to new random manifests waited 5.5 s for its copies, with tables of a few hundred rows.
No read was refused while the cells formed or during that promotion. No latency was measured, since the simulator has no CPU time.

## Checks

`DelayModelTest` has six more mutations, and catches them. It missed `ACCEPT_FILTERED_REPLY` until its forwarders took up to 100 ms, as real ones do.

| Finding | Found by | Outcome |
|---|---|---|
| While voters stood in outside their tier, a shard's only replica was in a cell, and reads without a deployment failed | Simulator seed 8 | Only nodes that hold every shard count as the reserve. |
| With no replica left, the client took the voters' delay for overload | Seed 163 | [Fixed](bugs/voters-answer-delayed-reads-slowly.md). |
| A write waited 9 s while the registry resharded delayed keyspaces one after the other | Seed 518 of an earlier commit | Not changed. Each such reshard stops writes for about 4 s. |
| Undecided entries went to every replica with each poll, past the forwarders | Reading the code | They have only their keys now, which still costs about a quarter of the bytes while a primary is late. |

`genlock verify --delayed` ran with 12 stores, two cells, a fan-out of 2 and seven faults, among them the loss and the cut of a zone. It found no wrong answer in 618,920 calls, but **failed**: two reads timed out 37 s after the registry leader was killed.
The load average was 60 to 100, reads of all deployments took up to 1.7 s in those seconds, and the registry had just failed a store without a fault. That resembles the [earlier failure](fault-test-of-delegates-and-delayed-replicas.md), and again suggests starvation without proving it.

The same command ran once more after the last fixes, and passed with 604,872 calls. Its set-up, which the command does not check for availability, had about 680 failed reads while a build shared the cores.
Most preceded the first delayed keyspace. When the others failed, refusals that involve no replica also took up to 1.6 s.

## What was not deleted

Relays and half rounds still serve synchronous caches. A shard uses them above 8 peers with the smallest frame budget, and above 16 with the next, so clusters of 10 to 23 small machines need them.
So do a keyspace that is pinned to `all_nodes`, and the caches of a spread keyspace's hot shards. Scheduled visibility also serves the hot rows of small shards.

## What is left

- Admission counts a whole keyspace for every replica, so cells do not let larger data fit. A keyspace that no node can hold stays spread, and then no cells form by themselves.
- A client connects to three replicas for each of its deployments, instead of three in all.
- A deployment that turns busy has three replicas until the next reports and a copy. Clients could spill to the reserve meanwhile.
- Voters send all pages of added sources. Each member of a cell fetches its own copy.
