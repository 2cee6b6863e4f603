# One input without history hid all features of a request view

**Found by** an independent test of training sets.

**Symptom.** Features that named only request fields or recorded inputs were `INCOMPLETE`.

**Cause.** `RequestJoin` returned that status for the whole row.

**Fix.** It passes the status to the evaluator, which gives it only to the features that name the input.

**Test.** `RequestJoinTest`.
