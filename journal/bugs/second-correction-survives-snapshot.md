# A correction of a row that 0.3.0 had corrected survived the snapshot of its day

**Found by** an independent test of upgrades.

**Symptom.** After a replace load, a key kept a value that the files did not have.

**Cause.** The second correction takes the first one's order time, which is rounded up. The load's as-of time was rounded only for sources with Kafka records.

**Fix.** The upgrade marks every existing generation, and loads of daily rows round up for those too. An upgraded cluster no longer knows which of them 0.3.0 wrote.

**Test.** `KafkaOrderTest.upgradeRoundsUpTheAsOfTimeOfDailyRows`.

**Cost.** Such an as-of time is shown with `.000999`.
