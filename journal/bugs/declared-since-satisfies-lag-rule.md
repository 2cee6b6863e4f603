# `declare-complete --since` satisfied rule 3

**Found by** an independent test of the gate.

**Symptom.** The aggregates of a dead stream became fresh, and the promotion passed.

**Cause.** The declaration set the snapshot's date.

**Fix.** It moves only the start of the history.

**Test.** `EventSourceTest.declaredStartMakesNoDeadInputCurrent`.

**Cost.** None.
