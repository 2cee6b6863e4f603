# Bugs of the fence and of retries that stay open

| Bug | Why it stays |
|---|---|
| `owner-measures-stored-values`, `forged-token-skips-history` | Each fix would break a documented use: see [the first](bugs/owner-measures-stored-values.md) and [the second](bugs/forged-token-skips-history.md). |
| `lost-delegate-disks-need-an-operator` | No safe fix is known. A process on another disk does not prove that its predecessor has ended. |
| `store-lost-with-registry-fails-reads` | Not attempted. Two of three unpledged delegates cannot extend a lease, because the third alone may confirm an epoch. Requiring two would stop every change when two of three disks are lost. |
| `registry-with-few-stores-fails-reads`, `keyed-write-waits-for-election`, `extreme-input-delays-other-callers` | Not attempted, for lack of time. |
