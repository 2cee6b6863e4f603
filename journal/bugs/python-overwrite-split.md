# A split correction served the older of two rows

**Found by** an independent tester of the clients.

**Symptom.** `write_rows(overwrite=True)` of 100,000 rows served the row that came later in the frame, not the newer one.

**Cause.** Each request recorded its own correction, and a later correction replaces any row.

**Fix.** `WriteRows` returns the correction's epoch, and the client sends it with the other parts. The history has one entry, with all rows. One idempotency key for all parts was rejected, because the registry may evict it during the call.

**Test.** `test_split_correction_serves_the_newest_row_of_a_key`.

**Cost.** Three new fields of the gRPC API. The fix needs both the gateway and the Python client of 0.3.0.
