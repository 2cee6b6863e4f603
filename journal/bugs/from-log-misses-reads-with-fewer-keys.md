# `--from-log` missed the views that a request read in separate calls

**Found by** an independent test of feature logs.

**Symptom.** A request read its user once and then its items, and every feature was `INCOMPLETE`.

**Cause.** A read had to have all key columns of the labels, and a view's last read had to have all its features.

**Fix.** A read matches on the keys that it has, and each feature comes from the last read that has it. Ambiguous keys are refused for each view separately.

**Test.** `LogJoinTest.readsMatchOnTheKeysThatTheyHave`.
