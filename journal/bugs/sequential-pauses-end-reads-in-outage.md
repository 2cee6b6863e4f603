# Two pauses of different stores end all reads during an outage of the registry

**Found by** an independent test of the fixes for 0.4.1.

**How it showed.** With the registry down, two of three stores paused for 4 s in turn. Reads failed until the registry returned.

**Cause.** The fix of `known-confirmed-stopped-delegates-still-serve` let only the registry make a paused delegate grant again.

**Fix.** A grant of another delegate on the process's epoch does so too. Delegates that were all paused still cannot vouch for each other.

**Test.** `LeaseDelegateTest.readsOutlastSuccessivePausesOfAllDelegatesDuringAnOutage`.

**Cost.** A delegate behind a cut could revive those that an operator took for stopped, so [a majority is now needed](cut-off-delegate-revives-stopped-ones.md).
