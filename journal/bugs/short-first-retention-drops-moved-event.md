# A moved event was lost if the first grouping no longer retained it

**Found by** an independent test of the fixes for 0.4.1.

**Symptom.** With retentions of 2 and 30 days, three-day-old events that moved to another customer were missing from the zone's count. No release had this bug.

**Cause.** The client took a [contested](events-merge-in-second-grouping.md) event for a replay if the first grouping reported it as superseded. That grouping also reports so what it drops without a comparison: an event beyond its retention, or of an erased key.

**Fix.** The reply now marks a contested row as superseded only if it is older than the stored one. A newer one is never a replay, so the ingest node repeats it until its retraction is saved, whatever the first grouping says. An older one would lose in any case.

**Test.** `KafkaEventCollisionEndToEndTest.movedEventWaitsForItsRetractionAndAReplayIsAccepted`, with a first retention of 10 minutes. No test covers the erased key.

**Cost.** None.
