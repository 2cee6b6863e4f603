# The checker expired a written row together with an archived version's row

**Found by** the simulator, as a violation of P3 in a seed with a lasting cut.

**How it showed.** A key had a written row of 24.60 s, and a row of 24.70 s in an archived data version. The retention was removed while the written row was still served.
A rollback to the archived version found no row, and a second rollback to version 0 served the written row, which the checker reported.

**Cause.** The store was right, by the rule of `rollback-drops-rows-after-longer-retention.md`. The model concluded from the expiry of the version's own row that every older row had expired.

**Fix.** That expiry removes only the version's own row. The rule is as exact as before: the model now requires the written row, where it used to require its absence.

**Test.** `DataCheckerTest.acceptsAWrittenRowThatOutlivesTheLaterRowOfAnArchivedVersion`.

**Cost.** None.
