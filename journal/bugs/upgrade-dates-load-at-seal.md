# The upgrade dates a merge load at its seal

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** Under 0.2.0, an initial merge load is as of an hour ago. After `cluster upgrade`, the first node starts after records have expired. The promotion passed with 40 of 40 keys outdated.

**Cause.** `InputMigration` took the first progress as the load's date, and a first load is progress at its seal.

**Fix.** It takes the earliest of that time and the stored as-of times.

**Test.** `StreamStartContinuityTest.upgradeKeepsTheAsOfTimeOfAMergeLoad`.

**Cost.** A merge load of 0.2.0 without `--as-of` is still dated at its seal.
