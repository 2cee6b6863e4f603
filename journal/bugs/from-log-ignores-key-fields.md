# `--from-log` used the values of another entity

**Found by** an independent test of training sets.

**Symptom.** After an alias had changed from `pickup_id` to `dropoff_id`, older requests got the pickup zone as `PRESENT`.

**Cause.** A logged view was selected by its alias, name and fingerprint.

**Fix.** Its key fields must be equal too, in order.

**Test.** `LogJoinTest.readWithOtherKeyFieldsIsNoRecord`.
