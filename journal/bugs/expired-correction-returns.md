# An expired correction took effect after the retention was removed

**Found by** simulator seed 120012426 at fe881f27.

**Symptom.** A correction was acknowledged as superseded, because it was older than the retention, and its key read as `NOT_FOUND`. After the retention was removed, reads returned the correction's row.

**Cause.** A paused event loop held an earlier attempt of the same request for 4 s. Writes stay below the floor of an earlier retention, but corrections were exempt from it, so that a new one can have any event time. That also exempted the copies and repeats of one that preceded the change and was still open. Such a repeat could also undo a later delete whose tombstone had expired. The run's reshard and disk faults only caused the retries.

**Fix.** Lengthening a retention sets its floor in each open correction, and the primary applies that floor. A correction that is recorded afterwards has none.

**Test.** `RepeatedCorrectionTest.repeatOfAnIgnoredCorrectionStaysIgnoredAfterTheRetentionIsRemoved` and `repeatDoesNotUndoAnExpiredDeleteAfterTheRetentionIsRemoved`. They replace a test of the seed, which depended on timing. The seed passes with this fix alone, and the checker is unchanged.

**Cost.** One more number in the image for each open correction.

**Not covered.** Before `cluster upgrade` the image has no open corrections, so a primary cannot tell such a copy from a new correction.
