# Bug: load-covers-outage-after-snapshot

**Found by** an independent tester of the rollback gate.

**Symptom.** A producer stopped at a snapshot's `--as-of` and resumed after its load. The outage left no gap.

**Cause.** A current load covered the time from its snapshot to its seal, and an initial load was always current.

**Fix.** A full load that follows stream progress is progress at its snapshot only.

**Test.** `ContinuityTest.snapshotDoesNotCoverAnOutageAfterItsExport`.

**Cost.** From cluster version 3 on, a snapshot that is older than `max_lag` does not end the lag of a stopped stream. Resume the stream before the export.
