# A correction of future rows superseded new rows

**Found by.** The developers, who documented it; a tester reproduced it.

**Symptom.** A key had rows dated 8 s and 280 s ahead, and was corrected. Five new rows were acknowledged and never served.

**Cause.** The correction took the position of the latest future row. A row below that position was judged a replay or a new row by a range of times.

**Fix.** A correction is never positioned in the future by the row that it replaces. It takes the present time and revokes that row. The trailer's last two fields hold the exact times of the two latest
future rows that were superseded (`SupersededTimes`), and `TrailerMerger` passes them to whichever row a table keeps. A write or a merge drops a row with a revoked time. Where two times are not enough, or a
future as-of time may hide further rows, `RowMerger.checkFutureRows` refuses with `UNAVAILABLE` and names the time from which the correction is possible.

**Test.** `CorrectionTest.newRowIsServedAfterTheCorrectionOfTwoFutureRows`. Five tests of three future rows or a future as-of time now expect the refusal, and then the same protection from replays.
The history checker has lost `mayResembleReplay`, and allows no new row to be superseded.

**Cost.** Such a correction waits up to 5 minutes, and below cluster version 3 so does that of any future row. A new row with exactly the event time of a revoked one counts as its replay. A merge looks up
each written row that it copies in the served table; that was not timed. A row that 0.2.0 stored keeps its range, and a further correction of it waits until its position has passed.

**Rejected.** Refusing every correction of a future row is simpler, but that is the main use of a correction. A list of any length would change the row format, which clients of 0.2.0 read.
