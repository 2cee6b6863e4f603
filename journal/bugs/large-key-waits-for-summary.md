# A large key waits for its summary after a restart (open)

**Cause.** Summaries are not saved, and a read scans at most 8,192 events.

**How far it reaches.** A client retries a refused read at the other replicas, so the restart of one node fails no read: `LargeKeyRestartTest.otherReplicasAnswerWhileARestartedNodeBuildsTheSummary`. Reads fail only if all replicas of a shard restart together.

**Why it is open.** None of these was built:

| Option | Why not |
|---|---|
| A replica becomes a reader only with its summaries | It helps only while another replica serves, which the retry covers. After a restart of all nodes, every key would wait instead of the large ones. |
| Scan without a limit | It blocks the read loops again, which [stopped all other sources](aggregate-batch-blocks-read-loops.md). |
| Save summaries in checkpoints | It needs a stored format for the state of every function, and an erasure would have to purge that too. |

**Test.** `LargeKeyRestartTest.largeKeyIsReadableAsSoonAsItsShardAfterARestartOfAllNodes`, expected to fail in virtual time.
