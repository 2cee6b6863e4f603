# A planned move with `--no-gap` left a gap

**Found by** an independent test of backups.

**Symptom.** The first push after the restore made aggregates `INCOMPLETE`, and closed the gate.

**Cause.** The move counted as a pause of the producer.

**Fix.** Pushes that were current at the backup count as current at the end of such a restore.

**Test.** `UnprovedProgressTest.plannedMoveIsNoPauseUnlessThePushesHadStoppedBefore`.

**Cost.** None. The producers must resume within `max_lag`.
