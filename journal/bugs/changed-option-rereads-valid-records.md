# After one old rejection, a changed decoding option stopped the node

**Found by** an independent test of the fixes for streams.

**Symptom.** A restart with another `--epoch-unit` rejected 300 saved records, stopped, and then reported a false loss.

**Cause.** The first fix of `known-few-rejections-are-no-gap` read every record after the first rejection again.

**Fix.** `RejectedRecords` keeps the rejected offsets. Only those are tried again, the position does not move back, and a second rejection is not counted.

**Test.** `StatedIntervalTest.savedRecordsAreNotReadAgainAfterAnOldRejection`.

**Cost.** Only the last 500 rejections are tried.
