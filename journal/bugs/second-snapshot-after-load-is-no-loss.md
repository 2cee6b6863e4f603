# A second snapshot was no loss if the writer had saved no row of that partition

**Found by** an independent test with PostgreSQL and Debezium.

**Symptom.** A row that was deleted before the snapshot stayed served, without a gap.

**Cause.** The check asked whether this writer had saved a row, and not whether the topic had one.

**Fix.** A snapshot is a loss if it starts above offset 0, or after the records of another partition.

**Test.** `RecordOrderTest.snapshotIsALossAlsoIfThisWriterHasSavedNoRowOfItsPartition`.

**Cost.** None.
