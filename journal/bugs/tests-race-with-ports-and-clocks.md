# Tests that could fail or skip their case at random

**Found by** a review of the tests. Only the first had been seen to fail.

| Test | Race | Fix |
|---|---|---|
| `BackupEndToEndTest` | The damaged byte depended on timing, and some bytes crashed the reader. | [The reader](known-damaged-backup-crashes-restore.md) |
| Users of `FreePorts`, `TestBroker` and `S3Server` | A port was free when it was chosen, but another process could choose it too. | Each process reserves blocks below the ephemeral range, by holding their first port. |
| `ErasureEndToEndTest` | Five refused commands, a backup and a kill had to fit into 60 s. | The refused commands come first, and the rest has 120 s. |
| `DataVersionEndToEndTest` | Rows 2 and 5 s ahead could be in the past at their correction, which skipped the case silently. | They are 20 s ahead, and the test asserts that they still are. |
| `BenchmarkTest` | Both workers had to be ready within 10 s. | They choose their start once both are ready. |

`RowFileEndToEndTest` flips a byte in a block that is verified, and `test_rollouts.py` sleeps for a lower bound. Neither can fail by timing, so both are unchanged.
