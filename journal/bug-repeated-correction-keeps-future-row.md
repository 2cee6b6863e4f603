# The advised repeat of a refused correction keeps the bad row (open)

**Found by** an independent tester of the latest fixes.

**Symptom.** A key has three rows whose event time and `_created_time` are 50 s ahead. `push --overwrite` is refused, and advises a repeat with the same key after that time. The repeat exits 0 with one superseded row, and the bad row stays served.

**Cause.** A regression of the fix for `failed-correction-repeat-undoes-write`. `RowMerger.isCurrentRowLaterWrite` takes a row for a later write if its created time follows the first attempt and is no longer in the future. By the code, a repeat also yields to a replay of the bad row.

**Fix.** None yet, for lack of time, and there is no test. The earlier fix stays, because without it a repeat loses acknowledged rows. The refusal should advise a new key; a full fix needs the time at which the stored row arrived.
