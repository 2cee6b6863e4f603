# A new leader waits for delegates that its predecessor no longer needed

**Found by** an independent test of the lease delegates.

**How it showed.** Two of three stores lost their disks, and the registry restarted within 4 s. No change succeeded until an operator ran `node confirm-stopped`.

**Cause.** The new leader confirms the unfenced terms again. The remaining delegate had pledged in the new term during the restart, and its one `pledgedEpoch` counted as a pledge in the old term too.

**Fix.** `DelegateReport` lists the terms in which the process has pledged.

**Test.** `LeaseDelegateTest.newLeaderConfirmsAnOldTermWithADelegateThatPledgedOnlyInALaterOne`. `DelegateModel` now restarts the leader, and finds the old rule as `PLEDGE_IS_REPORTED_FOR_EARLIER_TERMS`.

**Cost.** A changed message between store and registry nodes.
