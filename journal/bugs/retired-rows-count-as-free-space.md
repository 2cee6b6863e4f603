# The rows of a retired source counted as free space at once

**Found by** following a report that retiring sources on a full disk, which is the remedy that refusals name, ended in `No space left on device`.

**How it showed.** In the simulator, half of the rows on full disks were retired. A stream into the freed space was then not acknowledged for 30 s, and a replace load that fitted was refused.
One run on a real disk of 1,500 MiB did not show it, probably because the urgent checkpoints after a large drop outran the load.

**Cause.** The budget compared the capacity with the present tables. The dropped rows stay in the old checkpoints until each shard has written a new one, so the log was allowed to grow into space that was still in use.

**Fix.** `ObsoleteRows` estimates those bytes for each shard, and they count like the log. Above a quarter of the headroom, their shards are checkpointed first and unpaced, and bulk writes wait for that.

| Option | Result |
|---|---|
| The size of all files less that of all tables | Not built. A lasting difference, such as a file that a snapshot holds, would pause loads for good. |
| Each shard's largest size since its checkpoint began, less its present size | Chosen. A checkpoint always clears it. It is not saved, so a restart before those checkpoints forgets it. |

**Test.** `DiskCapacityTest.spaceOfARetiredSourceCanBeUsedAtOnce`.
