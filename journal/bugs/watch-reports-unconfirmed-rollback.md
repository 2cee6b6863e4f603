# A watch reports a rollback that is not in effect

**Found by** an independent test of the lease delegates.

**How it showed.** `promote --watch --wait` ended with `ROLLED_BACK` while four cut-off delegates kept serving the bad model.

**Cause.** The state changed in the transaction of the rollback, and queries do not wait for the confirmation of an epoch.

**Fix.** The watch stores the epoch of its rollback. `status` shows `ROLLING_BACK` until the delegates have confirmed it.

**Test.** `LeaseDelegateTest.watchShowsItsRollbackOnlyOnceTheDelegatesHaveConfirmedIt`.

**Cost.** A new stored field. It is 0 in older data, which counts as confirmed.
