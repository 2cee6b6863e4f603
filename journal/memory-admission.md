# Admitting work by measured memory

## Problem

Backfills, loads and reshards passed the memory check and then filled the nodes, after which every write was refused. There were four causes:

- Each string or list counted 16 bytes, so a 150 MiB view of embeddings was estimated at 10.6 MiB.
- A load assumed that its keys were stored already.
- A reshard counted keys and values without the tables' overhead.
- No check knew of the others. A view that was applied during a reshard was also stored twice, and counted once.

## Where a new view is measured

The options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Scale the size of the view's previous generation | A new view, or a changed expression, has none. |
| Send the definition to the stores and evaluate it there | Every store must compile a view that may be refused, and schedule costly expressions off its loop. A first load has no stored rows. |
| Fetch up to 512 rows and evaluate them on the registry leader's background thread | Chosen. The leader compiles the view anyway, and a loader can send the same kind of sample. |

Only sizes enter the log, never rows, which an erasure could not remove from it.

## Reservations

The state machine still decides on backfills, from the report in the command, so two concurrent applies cannot both take the same memory. The sizes of running backfills and the reservations
of loads live only on the leader. Replicating them would need a command for the end of each load, which a crashed loader never sends. Forgetting them costs little: the node's own limit then fails
the work instead of the streams.

Commands that release 0.1.0 logged are replayed with the old estimate. Otherwise an apply that was refused then could succeed on replay and renumber later generations.

## Cancelled reshards

A reshard that ran out of memory would be started again at once by the rule that proposed it. Retrying after a delay would repeat the copy forever, so the keyspace records the cluster's total table memory,
and the registry waits until that has grown.

Cancelling created two new ways to lose rows, both found by reading. The next reshard reused the removed shards' ids, under which a node that had missed the removal still held rows. And a node that
saw the cancellation and the next start in one image kept its drained exporter, which would have reported the new, empty shards as complete.
