# A future-dated loaded row survived the replace load that removed it

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** A snapshot was dated 4 minutes ahead. While a good one was loading, a write dated 20 s ahead arrived. The new version served the row of
the bad snapshot.

**Cause.** A future row that loses lowers the replay time of the served row. A merge may have read that row already, so the write also copied the
served record to the staged table, even a loaded one.

**Fix.** Writes copy no stored record. The merge, which alone decides what is copied, takes the current replay time of the served row when it adds a
future row (`RowMerger.refreshReplayTime`).

**Test.** `DataVersionTest.futureRowOfAReplacedLoadIsNotCopiedByAWriteThatLosesToIt`.
`CorrectionTest.futureRowThatLosesBetweenAMergesReadAndCopyIsRememberedAfterTheSwitch` covers the race that the copy was for, which had no test.

**Cost.** One lookup for each future-dated row that a merge copies.

**Rejected.** Copying only written rows: the copy would still lack [derived columns](switch-serves-record-without-column.md).
