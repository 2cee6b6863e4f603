# The exact checker of rows

**Problem.** The history checker had been widened after failures, until it accepted lost writes.

| Rule | Now |
|---|---|
| A new row after a correction could be superseded (`mayResembleReplay`) | Removed. Only a row with the event time of one that preceded the correction may be ignored. |
| Archived rows could vanish below any earlier retention's floor | A written row may vanish only while that retention is in force. A loaded row, and a correction of one, keep the wider rule. |
| An erasure removed every stored row | Its time alone decides, and must not precede an acknowledged row. |
| The rule of source lag (P6) omitted deleted keys | A tombstone counts as a row, unless both generations may lack the key. |
| Memory refusals had 3.1 s of grace | 1 s again, or until the node has renewed its lease or is marked failed. Seed 75000703 showed that 1 s alone is wrong: a full node was cut off from the leader before its memory was freed, so its newest report was still that it was full. |
| Purges have 120 s of their own | They count towards the 30 s of the final calls again; see `bugs/simulated-purge-exceeds-limit.md`. |

**Runs.** With the first three rules, over 2,000 seeds from 41001000 and 320 from 41000000 had no failure. With the first five, 550 seeds from 41020000 had none. The goal of 20,000 was not reached.
On the classes of 0.2.0, the first three rules and the checks of as-of times and fed rollbacks fail 19 of the 40 seeds from 41000000.
The complete checker and scenario of 2fb77f26, run on the server, client and simulator of 5726c125, fail 21 of the 40 seeds from 73000000. The first violation is a load sealed below an earlier retention's floor in 19, an erasure dated before a stored row in one, and a fed generation's wrong version in one.

**Cost.** A key's states multiply by the corrections that may have been its last revoking one, because they never merge. One key of a `genlock verify` history of 12 minutes had 3,818 states with 14 such corrections, and its check had not ended after 2 minutes on a busy machine.
Each step no longer scans all rows of the key. Merging those states was not tried.

The simulator's rows are at most 3 s ahead, so it rarely corrects a future row. `RowModelTest` does that often, on one key; it passed 2,000 seeds, of which CI runs 300.
