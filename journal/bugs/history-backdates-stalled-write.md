# A write that committed after an outage was dated at its start

**Found by** an independent test of the history.

**Symptom.** While two of three voters were down, labels got a value that no read returned until the voters were back.

**Cause.** A primary held the end of its stream just before the creation of a pending entry, and the entry kept that time.

**Fix.** While no replica can have applied a pending entry, the primary reports the present. The history node dates each commit after the end that it last saw.

**Test.** `ChangeTimeTest`.

**What remained** was [a stall without a poll](unobserved-stall-backdates-write.md).
Bounding a commit by the next entry's time would make every write to a quiet shard `INCOMPLETE`.
