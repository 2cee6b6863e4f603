# A training set had a late row that a correction superseded

**Found by** an independent tester of corrections in training sets.

**Symptom.** A row dated 200 s ahead was corrected by one dated 120 s ago. A row dated 60 s ago followed. The store served the correction, and the training set had the late row.

**Cause.** A store ranks the correction of a future row at its arrival. `AsOfIndex` never sees a revoked row, so it ranked the correction at its event time.

**Fix.** The first correction that revokes a row ranks no lower than its created time. Later corrections inherit that rank, as in a store, even after a replay of the revoked row.

**Test.** `test_correction_of_a_future_row_ranks_at_its_created_time`, `test_second_correction_keeps_the_rank_of_the_revoking_correction`.
