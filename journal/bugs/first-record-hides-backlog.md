# One recent record hid a new writer's backlog

**Found by** an independent tester of the Kafka connector.

**Symptom.** A promotion passed while 193 records of a day earlier were unread in another partition.

**Cause.** The first watermark was the timestamp of whichever record arrived first.

**Fix.** A new writer asks the broker for the first record of every partition, and starts at the oldest, or at `--start-from`. Its first checkpoint
has that watermark, so the registry knows from when it reads.

**Test.** `KafkaRecordLossEndToEndTest.firstWatermarkIsTheOldestFirstRecordOfAllPartitions`.

**Cost.** One more request and checkpoint at the first start.
