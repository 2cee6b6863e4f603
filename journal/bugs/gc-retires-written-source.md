# Bug: gc-retires-written-source

**Found by** an independent tester of the registry.

**Symptom.** `gc` retired a generation a second after a push to it, because a generation that feeds it had a later one.

**Cause.** Direct and inherited progress were not distinguished.

**Fix.** Each generation records its last direct write.

**Test.** `GarbageCollectionTest.laterWriteToAFeederDoesNotHideADirectWrite`.

**Cost.** See [the related bug](gc-ignores-writes-without-progress.md).
