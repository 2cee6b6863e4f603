# `gc` retired a source generation that was written just before a reshard

**Found by** an independent tester of the core.

**Cause, fix, test and cost.** Those of [reshard-loses-push-progress](reshard-loses-push-progress.md).
