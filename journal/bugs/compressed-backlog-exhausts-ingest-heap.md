# A backlog in a compressed topic ended the ingest node at every start

**Found by** an independent tester of the Kafka connector.

**Symptom.** The node exited with OutOfMemoryError at the same offset after each start.

**Cause.** A poll returned up to 5,000 decompressed records, while the limits of a fetch count compressed bytes.

**Fix.** A poll returns at most 16 records, and the node polls until it has a block of rows or no fetched record is left.

**Test.** `IngestRoleEndToEndTest.compressedBacklogThatExceedsTheHeapIsRead` reads 1 GB of records with a heap of 256 MiB.

**Cost.** More polls; not measured.
