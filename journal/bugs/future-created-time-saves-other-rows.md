# A write with one future created time saved its other rows

**Found by** an independent tester of the clients.

**How it showed.** The dry run passed. The write was refused without naming a row, and 90 of 100 rows were served.

**Cause.** The client checked only event times. The store checked created times too, but for one shard's message.

**Fix.** `WriteDispatcher.validateBlock` checks both times before any row is sent.

**Test.** `CreatedTimeTest`.

**Cost.** None.
