# A failover repeated a client's write messages in reverse order

**Found by** reading `ShardWriteQueue`.

**Symptom.** Five calls that waited for a silent primary reached its successor last to first, both after a new roster and after a closed connection. Rows commute, so no value was wrong, but the calls nearest their deadlines waited longest.

**Cause.** Each failed message was put at the head of the queue, the oldest first.

**Fix.** Fragments are numbered, and return to their position in the queue. A message that times out can still be overtaken, and no order is promised.

**Test.** `WriteTest.repeatsMessagesInTheirOrder`.
