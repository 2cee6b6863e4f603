# A correction and the replay of future rows

A correction must survive the replay of each row of its key that was dated in the future. The store keeps only the range of those rows, in the trailer of the served row.
Data versions lost parts of that range. Three simulator seeds in about 80,000 and one review showed how.

| Found by | Sequence | Verdict and change |
|---|---|---|
| Seed 20232937 | A loaded future row, a later future row, a correction, and a new row between the two | The store superseded it, as documented. The model knew only written rows, and was changed. |
| Seed 30230420 | A load with a future as-of time hides a future row; then a later row, a correction, and a row with the hidden row's time | A fault: a replay would have undone the correction. Under such a version, a future row's range now starts at its arrival. |
| Review of that change | The correction itself arrives under the future version; then a rollback and a replay, or a write of the loaded row | Two more faults. The same rule now applies to corrections. |
| Seed 30182981 | A future row loses to the served row during a merge, after the merge has read that row and before it has copied it | A fault: the copy had the old range. The write now also adds the updated row to the staged table. |

The first verdict nearly concealed the others: the three reports look alike, and only the first was the model's error.

The range was later replaced by exact times; see [known-correction-drops-new-rows](bugs/known-correction-drops-new-rows.md).

## Options

| Option | Result |
|---|---|
| Treat a row at or before the served as-of time as a replay | Not built. After a rollback that time is earlier, and the replay is accepted. |
| Carry the range from the hidden row to the loaded one | Not built. A load can omit the key, and then no row holds the range. |
| Start the range at the arrival (chosen) | After a correction, more new rows are superseded and counted, for at most 5 minutes, and only if a version was dated in the future. |

## Checks

`CorrectionTest` has the three sequences with a future version, and each failed before its change. The merge has no unit test: three attempts passed without the change, probably because the fixture
copies a page before it applies the write. Printing the rows of the seed confirmed the cause, but the change alters that seed's later timing, so its passing proves little.

The model accepts either outcome for a new row while a future version may have been served. An independent review found its first form too wide, because it ignored when a version stopped being served.
The narrower form was not reviewed again. With it the three `correction-` mutations fail by seed 6, and 27,000 seeds had no safety violation. At the earlier rate they would have shown about one.

`CorrectionTest.futureRowThatLosesBetweenAMergesReadAndCopyIsRememberedAfterTheSwitch` now shows the fault of seed 30182981, and the mutation `correction-during-merge` checks that. The earlier attempts passed
because the fixture restarted the merge at the seal, which copied the row again.
