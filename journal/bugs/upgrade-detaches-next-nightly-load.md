# The first load after the upgrade made windows `INCOMPLETE`

**Found by** an independent test of the gate's fixes.

**Symptom.** The next period began 999 µs after the end of the history.

**Cause.** The upgrade rounded the as-of time of a data version, but not the date of its snapshot.

**Fix.** It rounds both, also in archived versions.

**Test.** `EventSourceTest.upgradeRoundsTheDateOfASnapshotWithItsVersion`.

**Cost.** None.
