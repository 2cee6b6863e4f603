# A watch that had lost its counts passed

**Symptom.** After a restart of the cluster, a watch that had seen 50 missing values of 100, with a limit of 0.4, ended as `PASSED` on one later read.

**Cause.** Counts are only in the memory of the store nodes and the registry's leader.

**Fix.** A watch holds a digest of the store processes at its promotion. A leader that inherits the watch compares it with the processes that it has heard from. If they differ, the watch ends as `INCONCLUSIVE`, unless the remaining counts exceed the limit. A restore clears the digest.

| Option | Verdict |
|---|---|
| Save the counts in the registry | By estimate 2 MB a save for 1,200 deployments on six stores, and the counts since the last save are still lost. |
| Roll back after a loss | A restart of the cluster would undo good promotions. |
| Start the watch again, and let it pass | The lost excess would never be judged. |
| **A state of its own** | Chosen. `--wait` exits with 1, and the alert fires. |

**The state alone was not enough.** The [fault check](../fault-check-of-0.4.0.md) killed all nodes 1.3 s after a bad promotion. Its watch of 8 s expired during the outage, and the bad model stayed active.
A watch that may have lost counts now also runs for its whole duration after the last start or failure of a store node. Clients that resend their sums would save the lost counts too, but not those of a client that has ended, and the leader would need sums for each client.
Two tests that expect `INCONCLUSIVE` now first assert that the watch is still running at its original end.

**Test.** `PromotionWatchTest`. Its expected failure demanded `ROLLED_BACK`, which needs saved counts, and now demands `INCONCLUSIVE`.

**Cost.** A store node that is added during a watch, before a change of the leader, makes it inconclusive although nothing was lost. Under one leader, a crashed store node still loses about 2 s of counts unnoticed (the known issue `store-crash-loses-watch-counts`).

**Review of the extension.** A client replaced its counters when a watch's end moved, and dropped up to 1 s of counts (170 of 202 values remained). It now compares only the watch's epoch.
Two defects are open, each with an expected failure. The extensions have no bound (`store-changes-prolong-a-watch`), and an outage of store nodes under one leader causes none (`store-outage-consumes-a-watch`).
By reading, values that are stale after an outage count as missing, so an extended watch can undo a good promotion.
