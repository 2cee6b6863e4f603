# A training set kept the value that a correction had replaced

**Found by** an independent tester of the clients.

**Symptom.** After `push --overwrite` with an earlier event time than the bad row's, serving gave 1 and the training set 999.

**Cause.** A history could not mark a correction. An ordinary late row has the same columns and must lose, so no rule on unmarked rows is right for both.

**Fix.** `--correction`, and `corrections` in Python, name the files of corrections. Each looks up the row that it replaced and ranks just above it. It revokes rows that were still in the future, and their replays.
The tester's script passes only with that option.

**Test.** `test_training_corrections.py`, which also compares 120 random writes and corrections with a cluster's reads.

**Cost.** The heap holds the corrections, and their keys' rows of the following 5 minutes.
