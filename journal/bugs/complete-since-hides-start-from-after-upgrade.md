# `--complete-since` hid the `--start-from` of a node from 0.2.0

**Found by** an independent tester of [the fix for upgraded inputs](upgrade-forgets-late-start.md).

**Symptom.** The refusal suggested `--complete-since` if the broker had deleted no newer record. That held, but the option also ended the gap of the records that `--start-from` had skipped.

**Cause.** A checkpoint of 0.2.0 does not say why a node started late, so the option dates all earlier records.

**Fix.** For such a writer, the stated time is at least its `--start-from`. The refusal and the manual ask about skipped and passed-over records too.

**Limit.** If `--start-from` has since been removed from the node's options, only the operator's statement remains.

**Test.** `KafkaRecordLossEndToEndTest.statedTimeDoesNotHideTheStartTimeOfAWriterWithoutASavedStart`.
