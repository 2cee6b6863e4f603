# A replace load with an earlier as-of time seemed to undo a correction (not a bug)

**Found by** an independent tester, who saw it twice on one key and left no script.

**Tried.** On real processes, 8 random histories of 200 keys each mixed future rows, corrections, replays and 8 replace loads, most with an earlier as-of time. In 22 checks a bad row was served after a correction of its key. Each such row had already become a past one. A second run counted only corrections that had replaced the bad row itself, and had no such result. `RowModelTest` mixes the same operations, and passed 5,000 seeds.

**Explanation.** A load's as-of time hides the written row, and the correction then replaces the loaded row and takes its position. A load with an earlier as-of time brings back the written row, which is dated after both. That is the documented order. Whether the tester saw this sequence is unknown.
