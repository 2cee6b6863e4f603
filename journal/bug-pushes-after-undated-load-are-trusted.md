# Pushes after a load without `--as-of` are trusted to continue it (open)

**Found by** the developer of [the check of late starts](bug-first-stream-starts-after-snapshot.md).

**Symptom.** An export from an hour ago is the first load, without `--as-of`, and pushes begin at its seal. The updates of that hour are no gap.

**Why it is open.** A current export whose newest event is an hour old has the same rows and requests, and lacks nothing. The right answer cannot be known, and refusing both would refuse every source with sparse or historical events.

**Test.** `StreamStartContinuityTest.firstPushLongAfterAnExportWithoutAsOfLeavesAGap`, expected to fail.
