# A paused ingest node rejected valid records as future-dated

**Found by** an independent tester of the Kafka connector.

**Symptom.** After a pause of 6 s, 50 records dated 296 s ahead were rejected.

**Cause.** The client took the time of a ping's reply from before the pause as current. The ingester also read the time before its poll.

**Fix.** A reply that took longer than the timeout is ignored, and the ping is repeated. The ingester reads the time after the poll.

**Test.** `LeaseAndClockTest.pauseDuringAPingDoesNotSetClusterTimeBack`.

**Cost.** None.
