# The upgrade closed the gate between two daily snapshots

**Found by** an independent test of the gate's fixes.

**Symptom.** A promotion and a rollback that had passed were refused with `KEYS_MISSED`.

**Cause.** [The same rounding](upgrade-detaches-next-nightly-load.md), and exemptions that compared microseconds.

**Fix.** As-of times of two generations are compared in whole milliseconds, because a generation from after the upgrade does not round.

**Test.** That of the rounding, and `MissedKeyRuleTest.roundedAsOfTimeIsNoLaterThanItsMillisecond`.

**Cost.** None.
