# Bug: gc-ignores-writes-without-progress

**Found by** an independent tester of the registry.

**Symptom.** `gc` retired generations seconds after a delete, a correction, a restatement or a merge load.

**Cause.** It tested the last progress, which these writes do not make.

**Fix.** Shards log and report the time of the last write that named each generation. A generation with a staged data version is kept too.

**Test.** `GarbageCollectionTest.writeWithoutProgressKeepsASourceForTheRollbackWindow`, `EntryProducerTest.deleteIsADirectWriteOfItsOwnGenerationFromClusterVersion3On`.

**Cost.** From cluster version 3 on: one `DIRECT_WRITE` command per written source and log entry, and a field in checkpoint headers and status reports. Speed was not measured.
