# An empty first part hides a correction's key

**Found by** an independent tester of the clients and connectors.

**Symptom.** The later rows of a split Python correction restate all rows of its first part. A repeat over HTTP under the same idempotency key undid a later write.

**Cause.** The part that had the caller's own key was empty once ties were removed, and a gateway records no key for an empty part.

**Fix.** The first part with rows has that key.

**Test.** `test_split_write_records_its_key_if_the_first_part_needs_none`.

**Cost.** None.
