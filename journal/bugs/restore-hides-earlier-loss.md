# A restore's gap hid an earlier loss

**Found by** an independent test of backups.

**Symptom.** `status` named only the restore, so the documented replay and declaration opened the gate without the recovered shard's rows.

**Cause.** A source kept only its last loss.

**Fix.** A loss keeps the start and the reason of one that nothing has covered.

**Test.** `UnprovedProgressTest.laterLossKeepsTheStartAndReasonOfOneThatNothingHasCovered`.

**Cost.** None.
