# Acknowledging an epoch instead of waiting out a lease

## Problem

A reshard stalled its keyspace's writes for 3.5 s, and SIGTERM stalled a node's shards for 1.5 s. Both waited for leases to expire, although every process concerned was running and could have said that it had stopped reading.

## Design

A process that has lost a shard, as a departing reader or by a reshard's switch, sends `EpochAcknowledgement`. The leader then clears it from `departing`, or ends the reshard once all old readers have done so.
The message is sent once. If it is lost, or a reader is dead, the fence time applies as before.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Reads in progress when the node acknowledges. Their tables may be dropped next, and they would return "not found". | The serving view is revoked, and each batch checks that beside its lease, after it has copied the rows. | A barrier on all read loops misses the reads that wait for a commit. Keeping old shards for the fence time needs another reshard phase, and does not cover moves. |
| A salvage after the old shards are deleted must find the new layout | The node saves its layout before it acknowledges a switch. | Saving more often only narrows the window. |
| A planned stop | The node reports that it stops, and runs on until the image shows it neither live nor departing, for at most 0.5 s. It replicates meanwhile, so only its primaries' handover delays writes. | Giving up the lease in the stop message saves one commit, but stops replication before the registry has acted, and is a second mechanism. |

The same message lets a slow node and a moved replica leave without a fence wait. The leader also advances a reshard when a report arrives, and no longer on its next tick of 50 ms.

## Result

The longest write, in the simulator with links of up to 1 ms and syncs of up to 2 ms (`WriteStallTest`, one seed): 59 ms over six planned stops, and 137 ms over a reshard of each keyspace.
On 48 one-core machines, the registry's log showed 376 ms from the seal of a reshard from 7 to 96 shards to its end, of which 96 ms followed the switch (one reshard of 200,000 entities).
With a million entities and the load running at full speed it was 1,045 ms: 617 ms to drain the imports, and 428 ms for the acknowledgements, which include saving the layout on busy cores. That misses the 500 ms aimed for.

On 330 simulated one-core stores under 60,000 rows/s, a reshard from 19 to 660 shards was sealed for 1.0 s, because each old primary needs a frame for every node, and ended 10 ms after its switch. The seal's timeout of 2 s
now grows by 5 ms per new shard. Sealing the old shards one at a time would not shorten this: all of them must stay sealed until the switch.

## Not measured

Read p99 through a rolling restart, a doubling and a zone's loss and return has no figure, nor has the write stall of a planned stop on real processes. One attempt ran on a machine with a load average of 75, and three on
machines that gave nine JVMs three CPUs; all were starved, with 30 to 98% success. The first had no wrong answer.

Not tried: letting a stopping primary commit its entry in flight before it reports the stop, which would spare reads of those rows the failover; and pushing a planned stop to clients before the node refuses reads.
