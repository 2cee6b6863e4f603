# After a restore, an erased customer's later events lost their id in other groupings

**Found by** an independent test of restores and erasures.

**Symptom.** A zone's `distinct_count(customer_id)` missed a customer who ordered again within 6 minutes of an erasure that followed the backup.

**Cause.** The restore gave such an erasure the rule of 0.2.0, which covers every row without a trailer up to 6 minutes after it. A new row got a trailer only for the erasure of its own key, and only after its key columns had been nulled.

**Fix.** The restore no longer uses that rule. `LaterErasures` dates the erasure no earlier than the backup's rows of its keys, during the verifying pass. Key columns are judged by time alone, which also repairs the records that 0.4.0 has restored.

**Test.** `LaterErasuresTest`. It replaces `RestoredCatalogTest.onlyAnErasureThatFollowedTheBackupRemovesItsLaterRows`, which asserted the cleared flag.

**Cost.** A raised time applies to all keys of the record, as it does for an erasure in a running cluster. Ids that are null already stay so until the event is written again.
