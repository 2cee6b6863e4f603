# The upgrade from 0.1.0 applies the memory limit to its generations (open)

**Found by** the developer of [the fix for the step limit](bug-known-upgrade-makes-transform-error.md).

**Symptom.** A `split` into 400,000 parts gives `TRANSFORM_ERROR` in a generation of 0.1.0, which had no such limit.

**Cause.** 0.2.0 added the limit of 16 MiB to dialect 1.

**Fix.** None. Without the limit, one legal row could end the store nodes again.

**Test.** `CostLimitTest.generationOfRelease1KeepsAValueThatWasServedBeforeTheMemoryLimit` is expected to fail.

**Cost.** None.
