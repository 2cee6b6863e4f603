# Rates of missing values, and explanations

The problem: a model that silently receives missing values looks healthy. Java clients read from the store nodes directly, so no gateway sees their statuses or latency.
The options were weighed by reasoning; only the chosen ones were built.

| Where to count | Verdict |
|---|---|
| In the store's read loop | It does not judge staleness, counts hedges and retries twice, and cannot see latency or a failed call |
| In each application's own metrics | Needs work in 1,200 deployments, and cannot appear in `status` |
| In the client, in every ping | Pings are answered on read loops from a fixed binary frame |
| **In the client, reported every 5 s to its metadata node** | Chosen. One more request for ten pings. `status` already surveys the nodes, so the registry has no new standing load. |

A call costs one histogram increment and one comparison. Statuses are counted per value, which takes a pass over a vector's features, so vectors are sampled: the first 32 of a period
exactly, and then with a stride that doubles after every 32 samples and weights them. A reader with 5,000 vectors a period samples about 200, and one with 5 million about 520.
A fixed stride would have shown nothing for a canary. The later samples weigh most, so one reader's rate in one period is as precise as about 100 samples; a minute has 12 periods for each process.

With true shares of 33.3%, 33.3%, 16.7% and 16.7% over 3,570 vectors, the console showed 33.8%, 33.8%, 16.5% and 15.9%. The cost to a saturated client was not measured.

The nodes keep a minute and not totals, because a sum of counters over nodes that restart and clients that move is not a counter.

## Explanations

The reply already tells an absent row from a tombstone, and has the event time. The inputs of an expression are source columns, which no reader receives, so the gateway asks the primary for
the row and shows only the columns that the missing feature reads. The store names those columns, which keeps the CEL compiler out of the gateway. The row is read after the vector, so the explanation says
so if its event time differs. The cause of a failure is not shown: it would need the expression to be evaluated again, on a thread that may run user code.

## The last report

A test that reads and closes its client failed now and then. The client shut its loop down at once, and Netty closes a loop's sockets before it runs the remaining tasks. Of 200 short-lived clients, 39
were counted; with `close` waiting for the flush, all 200.
