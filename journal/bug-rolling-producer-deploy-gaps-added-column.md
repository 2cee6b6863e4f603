# The steps for adding a column ended in a gap after a rolling deploy

**Found by** an independent tester of the Kafka connector.

**Symptom.** One producer sent the field before another. The new generation had a gap for the old records in between, and its promotion was refused. 0.2.0 promoted it.

**Cause.** The gap is right in general: such a record may be its key's latest, and the new generation would serve the row before it. The documented steps were wrong, as they called `--start-from` optional.

**Fix.** The steps and the changelog name the start time that avoids the gap. The code is unchanged. Passing over those records without a gap would serve outdated rows, and finding the last of them needs a second pass over the backlog.

**Test.** None is new.

**Cost.** One option in the procedure.
