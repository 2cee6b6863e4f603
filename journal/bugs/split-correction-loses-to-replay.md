# A split correction lost to a concurrent replay

**Found by** an independent tester of the latest fixes, before the release of 0.3.0.

**Symptom.** Without a fault, a Python correction of 400,000 rows left 50 of 50 keys at the bad value that their producer kept sending.

**Cause.** The fix of `python-unsent-part-undoes-write` recorded each part's key first, so the first real attempt counted as a repeat, and a repeat
yields to rows that were created since.

**Fix.** That fix is undone for corrections.

**Test.** `test_first_attempt_of_a_split_correction_beats_a_concurrent_replay`.

**Cost.** The rarer bug returns as `unsent-correction-part-undoes-write`: a part that only the repeat sends replaces later rows. Its test is expected
to fail. A store cannot tell a replay from a later write by its created time.

[One mechanism](../repeated-corrections.md) later replaced this fix at cluster version 3.
