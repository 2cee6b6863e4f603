# `declare-complete --until now` vouched for the next five minutes

**Found by** the list of known limits, reproduced by an independent test.

**Symptom.** A rollback passed although a generation with other entities had missed 20 s of pushes after the stated time.

**Cause.** A declaration had a lifetime, because the next push would otherwise refuse again.

**Fix.** A declaration covers what it states. Beside other entities `--until` may lie up to five minutes ahead, and the refusal prints that time with its condition. The part ahead waives no other rule.

**Test.** `KeyGateTest.pushesBesideOtherEntitiesNeedADeclarationThatReachesThem`.

**Cost.** `--until now` no longer passes such a source while it is written. One new stored field.
