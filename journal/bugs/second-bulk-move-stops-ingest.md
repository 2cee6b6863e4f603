# A bulk move during the second read of another stops the ingest node (open)

**Found by** an independent test of the fix for [bulk moves](bulk-move-stops-ingest-for-good.md), of which it is a remainder.

**Symptom.** 110,000 events moved behind a backlog, and as many again while the node read it for the second time. The node stopped, and blamed the producer's ids. One restart caught up with the right values.

**Cause.** In the second read, `ContestedEvents.addRecords` also counts the records beyond the end of the first, whose retractions are unread.

**Open.** No fix was tried. It should count only the records before the first read's end offsets.

**Test.** Only the find's script.
