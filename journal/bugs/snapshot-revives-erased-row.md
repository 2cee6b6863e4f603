# Under `commit_time`, a second snapshot brought an erased row back

**Found by** an independent test with PostgreSQL and Debezium.

**Symptom.** The erased value was served again after a crash of Kafka Connect.

**Cause.** A snapshot row's commit time is when it was read, which follows the erasure.

**Fix.** Header flag 128 marks such a row, and every erasure of its key covers it. It leaves no placeholder, so an update after the erasure stays served.

**Test.** `RecordOrderTest.erasureCoversALaterSnapshotRowThatHasNoTimeOfItsOwn` and `ChangeStreamTest.onlyASnapshotRowWithTheCommitTimeIsDatedByItsSnapshot`.

**Cost.** A new row flag. Tables store such a row without their compact header.
