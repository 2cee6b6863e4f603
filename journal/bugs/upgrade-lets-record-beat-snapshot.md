# After the upgrade, records of a snapshot's day replaced its rows

**Found by** an independent test of upgrades.

**Symptom.** A stream's old value replaced the snapshot's, and a deleted key came back.

**Cause.** Since 0.4.0 a record counts at the end of its millisecond. New loads of daily rows rounded their as-of time up, but stored versions kept theirs.

**Fix.** `AsOfTimes.roundEarlierVersions` rounds the served, archived and staged versions in the upgrade, and in older backups. A restore takes the time from the backup's catalog, because its index has the old one.

**Test.** `KafkaOrderTest.upgradeRoundsUpTheAsOfTimeOfDailyRows` and `restoreKeepsTheRoundedAsOfTimeOfItsCatalog`.

**Cost.** Such an as-of time is shown with `.000999`.
