# After an upgrade, the node of an added column deleted a live row

**Found by** an independent tester of the Kafka connector's fixes.

**Symptom.** It replayed a delete that 0.2.0 had saved, and passed over the row after it. The old generation lost that row.

**Cause.** The `_created_time` of an earlier `_delete` row now raised the delete above the stored row.

**Fix.** Such a row does not raise the base while records may be passed over.

**Test.** `RecordDecoderTest.flaggedDeleteAmongPassedOverRecordsRaisesNoCreatedTime`.

**Cost.** Other rows still raise it, so a replay of what 0.2.0 saved can compute later times. By the code, that loses a row only if records are still passed over after a complete one.
