# An interrupted openSession fenced its successor

**Found by** an independent tester of the clients.

**How it showed.** After an outage, 4 to 6 of 10 successors got `WRITER_FENCED` at their first checkpoint.

**Cause.** The interrupted call's `OpenWriter` was retried for up to 30 s, and arrived after the successor's.

**Fix.** An interrupt cancels the awaited future on the loop, which ends its retries, and closes a result that has already arrived.

**Test.** `AbandonedCallTest`.

**Cost.** None. An attempt that was sent before the interrupt can still be applied.
