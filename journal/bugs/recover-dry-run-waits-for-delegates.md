# `shard recover --dry-run` times out if the lost voters are delegates

**Found by** an independent test of forced recovery.

**How it showed.** The dry run failed after 30 s, so the operator had to accept the loss unseen.

**Cause.** A dry run waited for the confirmation of the epoch, but only the real command marks the delegates as stopped.

**Fix.** A dry run acknowledges nothing, so it does not wait.

**Test.** `LeaseDelegateTest.changeThatWaitsForDelegatesNamesThemButADryRunDoesNotWait`.

**Cost.** None.
