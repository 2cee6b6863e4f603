# A first stream that starts at a load's seal hides the time since its snapshot

**Found by** a developer, while testing another fix.

**Symptom.** A first load has an as-of time an hour before its seal. The first stream starts at the seal, so the records of that hour are missing, but there is no gap.

**Cause.** A first load is progress at its seal, and the stream continues from there.

**Fix.** Each input keeps its late start: a position above 0, and a time that no earlier record exceeds. `StartGaps` compares that time with the date of the loaded rows whenever the gate is asked, so the order of the two does not matter, and a data rollback brings the gap back. Pushes, merge loads, inputs that have ended and inputs of an older generation's writer can bridge the period. A writer that reads from an earlier position lowers the start.
The Kafka node's marker now only carries that time, which also covers passed-over records. It no longer changes the covered time.

Pushes and sessions without positions show no earlier records. If they are the first stream, only a stated as-of time makes a gap, beyond `max_lag` and the 30 s that a load may take, because event times may be historical.

**Test.** `InputContinuityTest.firstStreamThatStartsAtTheSealLeavesAGapSinceTheSnapshot` and the tests after it. `ContinuityOracleTest.gateMatchesTheRecordsForAnyOrderOfSnapshotsAndFirstStarts` generates loads, rollbacks, expiry, first starts, replays, early closes and evictions. It failed on the old rules, and passes 10,000 seeds.

**Failed attempts.** The oracle found two errors in the first form: an evicted Kafka writer that returned moved the input's start, and an eviction lost a gap that a rollback should have brought back. It also found two refusals that only a snapshot ends, although a writer has the records: a gap between two loads before any stream, and the gap of an evicted input. These stay, and the oracle accepts them.

**Cost.** A load with old event times needs `--as-of` if its stream does not start at position 0. Later fixes cover [unstated starts](unstated-start-is-trusted.md), [undated loads](pushes-after-undated-load-are-trusted.md), [closed sessions](closed-job-ends-start-gap.md), and the two refusals above.
