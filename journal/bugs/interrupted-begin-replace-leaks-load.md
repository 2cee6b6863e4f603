# An interrupted beginReplace left a load open

**Found by** an independent tester of the clients.

**How it showed.** The version was still `LOADING` 53 s later, and the caller had nothing to close.

**Cause.** `ClientContext.await` left the operation running, which started the keep-alive.

**Fix.** An interrupt cancels the awaited future on the loop, which ends its retries, and closes a result that has already arrived. A load that the registry has begun meanwhile gets no keep-alive, and is removed after 30 s.

**Test.** `AbandonedCallTest`.

**Cost.** None.
