# A first stream that starts at a load's seal hides the time since its snapshot (open)

**Found by** a developer, while testing another fix.

**Symptom.** A first load has an as-of time an hour before its seal. The first stream starts at the seal, so the records of that hour are missing, but there is no gap.

**Cause.** A first load is progress at its seal, and the stream continues from there.

**Fix.** None, for lack of time. A gap from the snapshot's time would be false where later merge loads cover that period, or where the snapshot is dated by historical event times.

**Test.** `InputContinuityTest.firstStreamThatStartsAtTheSealLeavesAGapSinceTheSnapshot`, expected to fail.
