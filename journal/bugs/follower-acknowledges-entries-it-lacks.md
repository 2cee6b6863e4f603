# A slow follower acknowledged entries that it lacked

**Found by** an independent tester of the registry.

**Symptom.** With syncs of 700 ms and one reset connection, an acknowledged generation was only on the leader's disk.

**Cause.** Ratis 3.2.2 queues a follower's appends behind its sync. It took a request for a duplicate if a queued one had the same first index, whatever its term and length, and still replied with success.

**Fix.** That queue is off. This alone would not do: Ratis then hands each append to a thread pool, in no order. So `AppendQueue` passes a request to Ratis only after the previous one has completed.
`RpcGuard` also passes a success on only if the log holds the last entry with its term, has flushed it, and the node has not entered a later term meanwhile.

**Test.** `FollowerAppendTest`, `RatisPropertiesTest`.

**Cost.** Not measured. Each append waits for the previous sync, as it did in Ratis's queue.
