# Replies that voters withheld delayed the reads of other rows

**Found by** a simulator test of delayed shards without replicas.

**Symptom.** While all replicas were down, reads of unchanged rows took nearly a second.

**Cause.** A voter withholds a new row for up to 0.6 s. The client took it for silent, hedged at the other voters with the same result, and then queued every read.

**Fix.** Clients know which readers are the voters of a delayed shard. They ping one whose reply is late, and suspect it only if the ping is unanswered for 50 ms.

**Test.** `DelayedReplicaTest.withheldRepliesDelayNoReadOfAnotherRow`, which was expected to fail.

**Cost.** Pings to a voter while it withholds a reply, one at a time.
