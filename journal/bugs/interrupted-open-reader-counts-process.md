# An interrupted openReader counted its process

**Found by** an independent tester of the clients.

**How it showed.** `process_count` stayed 1 until the client closed.

**Cause.** `ClientContext.await` left the operation running, and nobody received the reader.

**Fix.** An interrupt cancels the awaited future on the loop, which ends its retries, and closes a result that has already arrived.

**Test.** `AbandonedCallTest`.

**Cost.** None.
