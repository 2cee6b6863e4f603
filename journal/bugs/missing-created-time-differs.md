# A row without a created time beat its correction in `load` only

**Found by** an independent tester of file input and training sets.

**Symptom.** From the same files, serving returned 540 and the training set had the corrected 600.

**Cause.** The default created time is the load's start in `load`, and the event time in `training-set`.

**Fix.** `TiedRows` chooses among a load's rows of one key and event time by the training set's order, and only the winner is written. Saving the
event time as the created time was rejected: a second load of changed values would then tie with the first.

**Test.** `InputAccountingTest.rowWithoutACreatedTimeCountsAsCreatedAtItsEventTimeWithinALoad`.

**Cost.** Files with corrections are read once more. Across two loads the difference remains: a row that was loaded without a created time beats a
later load's row that was created before the first load.
