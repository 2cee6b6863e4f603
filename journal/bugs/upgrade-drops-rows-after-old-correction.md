# After an upgrade, a correction of 0.2.0 superseded new rows

**Found by.** An independent tester of the fix of [known-correction-drops-new-rows](known-correction-drops-new-rows.md), which caused it before any release.

**Symptom.** 0.2.0 had corrected a row that was dated 280 s ahead. After the stores were restarted with the new code, the key's new rows were acknowledged and not served.

**Cause.** That correction has its barrier in the future. The fix had removed the rule by which new rows inherit such a trailer.

**Fix.** `RowTrailer.inheritLegacyTrailer` keeps the rule for trailers of 0.2.0. The fourth field of a new trailer has the encoding of 0.2.0 again, so that a primary of 0.2.0 reads a valid range from it.

**Test.** `CorrectionTest.correctionOfRelease2YieldsToNewRowsAndSurvivesReplays`. `RowModelTest` and the case ran too; the reading by 0.2.0 was checked only in its code.

**Cost.** Such a key has the behaviour of 0.2.0 until a row is dated after its barrier.
