# A training set has the replay of a revoked correction

**Found by** an independent tester of the clients and connectors.

**Symptom.** A correction is dated in the future, a second one replaces it, and the producer then writes a row with the first one's event time. A store served the second correction, and the training set had the producer's row.

**Cause.** `CorrectionHistory` dropped the replays of revoked rows of the history files, but not those of revoked corrections.

**Fix.** It drops both.

**Test.** `test_correction_revokes_the_replay_of_a_future_correction`.

**Cost.** None.
