# A restore accepted the tokens of a writer that was opened after the backup

**Found by** an independent tester of restores.

**Cause, fix, test and cost.** Those of [fenced-token-accepted-after-eviction](fenced-token-accepted-after-eviction.md).
