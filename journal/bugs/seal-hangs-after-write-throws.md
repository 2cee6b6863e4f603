# A seal hung after a write had thrown

**Found by** an independent tester of the clients.

**How it showed.** After a `NullPointerException` for a null row, `ReplaceLoad.seal` never returned.

**Cause.** The write was counted before it was encoded, and only a `GenlockException` ended it.

**Fix.** Any exception fails the write, and so the seal.

**Test.** `AbandonedCallTest`.

**Cost.** None.
