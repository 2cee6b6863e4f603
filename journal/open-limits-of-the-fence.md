# Bugs of the fence and of retries that stay open

| Bug | Why it stays |
|---|---|
| `owner-measures-stored-values`, `forged-token-skips-history` | Each fix would break a documented use: see [the first](bugs/owner-measures-stored-values.md) and [the second](bugs/forged-token-skips-history.md). |
| `lost-delegate-disks-need-an-operator` | No safe fix is known. A process on another disk does not prove that its predecessor has ended. |
| `store-lost-with-registry-fails-reads` | The [attempt](bugs/store-lost-with-registry-fails-reads.md) stopped every change when two of three disks were lost. |
| `registry-with-few-stores-fails-reads` | The [attempt](bugs/registry-with-few-stores-fails-reads.md) left lost delegates without a remedy. |
| `keyed-write-waits-for-election`, `extreme-input-delays-other-callers` | Not attempted, for lack of time. |
