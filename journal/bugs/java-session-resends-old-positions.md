# Bug: java-session-resends-old-positions

**Found by** an independent tester of the rollback gate.

**Symptom.** A Java job that came back from an outage on other partitions left no gap, unlike the same calls over HTTP.

**Cause.** `WriterSession` merged the previous session's positions into every checkpoint.

**Fix.** It sends only the partitions that the caller has named. A heartbeat before the first checkpoint still repeats the previous session's, as it states that this input is idle.

**Test.** `WriteTest.checkpointOmitsThePartitionsThatOnlyThePreviousSessionNamed`, `InputContinuityTest.partitionThatIsNotResumedIsAGapUntilItIs`.

**Cost.** After an outage longer than `max_lag`, the source has a gap until the job names one of its earlier partitions.
