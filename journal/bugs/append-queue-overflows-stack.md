# A follower stopped replicating after a long disk hang

**Found by** an independent tester of the queue of appends, which caused it.

**Symptom.** After a hang of 9 minutes and a change of leader, a follower stayed at its old epoch for good.

**Cause.** The queue was an unbounded chain of futures. About 1,500 requests of the old term completed at once, each from within the previous one. The stack overflowed, and one future never completed.

**Fix.** A loop starts the requests, and the queue refuses more than 64. The leader repeats those.

**Test.** `AppendQueueTest`.

**Cost.** None.
