# A declaration covered later retractions of a topic with one partition

**Found by** an independent test of the gate's fixes.

**Symptom.** A promotion passed and served 7 instead of 5.

**Cause.** The comparison took only tagged rows for ordered by offsets, and a leader epoch for a time. The oracle tagged all such rows.

**Fix.** The tie value decides. A row without a tag is compared with the greatest declared offset.

**Test.** `MissedKeyRuleTest.recordOfTheOnlyPartition*`; the oracle now writes both forms.

**Cost.** None.
