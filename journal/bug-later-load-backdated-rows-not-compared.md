# Backdated rows of a later load are not compared (open)

**Found by** an independent tester of the latest fixes.

**Symptom.** Two generations that do not feed each other get the same replace load, with rows of two hours ago and an as-of time of one hour ago. A second load of the newer one alone adds and changes rows that are dated before that as-of time. The rollback passes, and the older generation lacks them.

**Cause.** `TableComparison.isRequired` ignores every row up to the target's as-of time. Only deleted keys are judged by the order of the loads.

**Fix.** None yet, for lack of time, and there is no test. `findOtherRow` could date such a row just after the target's as-of time if the other load is later and not the initial one, as it does for deletes.
