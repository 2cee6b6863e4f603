# A paused ingest node rejected valid records as future-dated

**Found by** an independent tester of the Kafka connector.

**Symptom.** After a pause of 6 s, 50 records dated 296 s ahead were rejected.

**Cause.** The client took the time of a ping's reply from before the pause as current. The ingester also read the time before its poll.

**Fix.** `ClientClock` keeps bounds that a late reply cannot move back, except by the drift of 1% (`delayed-ping-reply-loses-later-write`). The ingester reads the time after the poll.

**Test.** `LeaseAndClockTest.pauseDuringAPingDoesNotSetClusterTimeBack`.

**Cost.** None.
