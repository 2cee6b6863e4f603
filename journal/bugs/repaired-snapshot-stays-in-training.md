# A repaired snapshot stayed in training sets

**Found by** an independent tester of the clients.

**Symptom.** A replace load with an earlier as-of time repaired a bad one. Training rows after the repair kept the bad values and keys.

**Cause.** Snapshots and other rows shared one order, by as-of and event time.

**Fix.** The snapshot that became visible last is chosen first. Only then does the newest other row compete with its as-of time.

**Test.** `TrainingSetBuilderTest.laterSnapshotWithAnEarlierAsOfTimeReplacesTheOther`.

**Cost.** One more reference for each entity row and source, and with snapshots one more kept row.
