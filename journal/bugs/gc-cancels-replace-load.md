# `gc` cancelled a running replace load

**Found by.** An independent tester.

**Symptom.** `gc` retired an unused `stats@1` while a replace load of `stats@2`, which feeds it, was running. The load failed with `CONFLICT`.

**Cause.** `GarbageCollector` ignored staged data versions.

**Fix.** From cluster version 3 it keeps a generation that has one; see
[gc-ignores-writes-without-progress](gc-ignores-writes-without-progress.md).

**Test.** `DataChangeTargetTest.garbageCollectionKeepsAGenerationThatARunningLoadFeeds`.

**Cost.** Such a generation is collected by a later `gc`.
