# The voters as the last readers of a delayed shard

Six reports had one shape: reads failed while the voters held every row. `CellAvailabilityTest` draws faults of replicas, drains, added nodes, promotions and reshards under the real planner and capped links.
Before the changes, 5 of its first 6 seeds failed. After them, 40 of 40 passed.

## Keeping the fallback from becoming a stampede

Twelve voters cannot answer the reads of hundreds of replicas. If their loops queue for 0.2 s, every closure expires, and all clients would come.

| Option | Verdict |
|---|---|
| A fixed share or rate for each client | A client of one deployment needs all its reads answered, and 3,000 such clients are the whole load. No constant separates the two. |
| `OVERLOADED`, handled as from any node | The client then sheds all its reads, also those of healthy cells. |
| **A time slice at the voter, and a pause of only these reads at the client** | Polls wait for at most one slice of 2 ms. Against a voter that refuses everything, a client that is offered 10,000 reads in 10 s sends fewer than 50. |

The first version used the voters only if every replica was marked down. Seeds 1 and 4 failed: a paused node whose read was hedged stays merely suspect until its ping times out, and a withheld reply then misses the deadline. Silence of 50 ms now counts too.

[On 66 stores under full load](warm-up-and-lost-cells.md#lost-cells), the voters stayed far from overload with over half of the replicas paused.

## The window of source copies

A fixed window would fit only one link speed. Accepting late pages is wrong, because a page is exact only at its index. So the window follows the round trip, which includes the queues at both ends and the donor's `CopyBudget`.
Each shard loop has its own, which needs no lock: windows that share a link see the same delay.
