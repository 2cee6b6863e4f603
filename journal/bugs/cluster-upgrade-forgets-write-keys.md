# A cluster upgrade made a gateway forget its keys

**Found by** an independent tester of the fix for repeated writes.

**How it showed.** A write that was repeated after `cluster upgrade` undid a later one.

**Cause.** From version 3 on, `WriteRecorder` no longer consulted its local ledger.

**Fix.** A key that the local ledger has stays there.

**Test.** `CreatedTimeTest`.

**Cost.** None.
