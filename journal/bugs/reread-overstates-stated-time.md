# A reread row hid its stored times

**Found by** an independent tester of [the marks on stored rows](forgotten-delete-misorders-rows.md).

**Symptom.** A delete was followed by a row without a `_created_time`, a restart, and a row with a later one. The first row stayed served.

**Cause.** A reread record is cached with upper bounds of its times, which superseded the exact ones of the store.

**Fix.** A marked stored row replaces a cache entry of its event time that has a later created time.

**Test.** `PartitionOrderTest.storedMarkReplacesTheUpperBoundsOfARereadRow`.
