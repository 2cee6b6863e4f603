# A retraction removed a tied event of another topic

**Found by** an independent test of the fixes for 0.4.1.

**Symptom.** With equal record timestamps and equal partition numbers in two topics, a later grouping silently lost a moved event.

**Cause.** The tag that [detects such ties](known-moved-event-ties-with-retraction.md) named only the partition number.

**Fix.** A hash of the topic's name selects its first tag.
A given partition of another topic still has the same tag with a chance of 1 in 2,046, because the row header has no more bits. `--accept-retractions-by-timestamp` states that no such tie occurs.

**Test.** `RecordDecoderTest.partitionsOfTwoTopicsHaveDifferentTags`.

**Cost.** None.
