# A switch served a record without a derived column

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** After a replace load that began during a backfill, reads of a key with two future-dated rows failed with `UNAVAILABLE` although the view
was READY.

**Cause.** A write copied the served record, which the backfill had not reached, to a staged table that the backfill does not scan. The complete copy
from the merge compared as equal, and was dropped.

**Fix.** That of [replaced-snapshot-row-survives](replaced-snapshot-row-survives.md): only expanded records enter a staged table.

**Test.** `DataVersionTest.futureRowThatLosesDuringABackfillLeavesNoStagedRecordWithoutTheColumn`.

**Cost.** No further cost.
