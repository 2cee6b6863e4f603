# Changed checks of release 0.4.0

## Fault and size tests, reviewed by someone other than their author

| Change | Verdict |
|---|---|
| `InFlightRowsTest` accepts a prompt `MANIFEST_NOT_ADMITTED` | The old test was wrong, since its operator revokes manifests. The new one relied on the checker, which judges no refusal after a change with an unknown outcome. It now asserts that there is none, and is as strict. |
| `ImportRetransmissionTest` has syncs of up to 350 ms | As strict, but [it depends on its seed](bugs/reshard-copy-waits-for-visibility.md). |
| `ScaleTest` allows a rollback 720,000 bytes instead of 1,000 | Weaker by design: an outcome grows with the deployments, so the old property is gone. It measured only the last entry of a transaction. It now sums all, and allows 660,000 bytes for the measured 606 KB. |
| `MemoryAdmissionTest` searches the log for a row's text | Weaker, since it would miss an encoded row. It now also requires the load's entries together to be smaller than one row. |
| The quiet period needs a successful correction | The checker is unchanged. Its only correction could get the designed `CONFLICT`, so the final calls now make one that no switch overlaps (`FinalCallsTest`). |
| `LargeClusterTest` allows 1.06 messages per read instead of 1.01 | Weaker. The client now [hedges early only while hedges win](client-hedging.md), and the bound is 1.01 again, with 1.001 measured. |
| `EventCrossingTest` judges a read's window by the stores' clocks | The old test was wrong: it assumed 50 ms between a client's and a store's clocks, which nothing promises, and 30 seeds reach 68 ms. The new window has no margin, but its clock check allowed 250 ms. That is now 100 ms, for every store at every read. |
| Simulated stores warm up only after a restart | Weaker, since a node that joins a running cluster also warms up. They do so at every start again. The two failing cases of `LeaseDelegateTest` took the next epoch for their promotion's, and now wait for the moved route. |
| `RatisLogTest.copyDirectory` skips `.tmp` files | As strict. The copy stands for a crash before such a file was written. |
| `PromotionWatchTest` expects `INCONCLUSIVE` after a restart of all nodes, instead of `ROLLED_BACK` | Weaker by design. The old assertion was expected to fail. The counts are still lost and the bad model stays active, but the watch no longer passes. `RestoredCatalogTest` is as strict. |
| The [fault check](fault-check-of-0.4.0.md) exempts a rollback onto a missed key that is being erased | The old rule was wrong. The exemption needs an erasure of that key that covers the row, and is as strict otherwise. |
| It exempts a read of several keys that times out in a switch of data versions | The old rule was wrong for a failed zone. The exemption was wider than the guarantee, which needs a failed shard: it also applied in faults of the registry, the history node or a reshard. It is now limited to faults of a store node or a zone. |

`shard recover --discard-untracked-rows` was also run on real processes, with a rollback window of 20 s. Without the flag, the command, its dry run and the HTTP route refused.
With it, the undone load's rows were gone, another source kept its rows, and a new replace load was served.

## Changes made during that review, and the fault check's rule for watches

These verdicts are independent of the changes' authors. They come from reading the changes and the records of earlier runs, and no test was run for them.

| Change | Verdict |
|---|---|
| `returnToAnEarlierTopicIsAGap` looks for `(rule 2): input TOPIC:` in the refusal's text, instead of the reason `INPUT_GAP` in its JSON | **Not quite as strict.** It is stricter about the topic, because the old assertion also accepted the other topic's gap. But `HANDOVER_PENDING` prints the same text, so the test no longer tells a lasting gap from one that ends by itself. As the reviewer proposed, it now also requires that the refusal lacks "other writer catch up", which restores that. The exit code is no longer checked either, but the error code is. |
| `EventCrossingTest` allows 100 ms between the client's and each store's clock | Stricter than the 250 ms that it replaces. Against the original test, the worst accepted error of a window's start **doubles from 50 to 100 ms**. No promise is weakened, since none bounds that difference, and the test gains two checks: the window must match a store's clock without a margin, and every store's clock is checked at every read. The bound was chosen from the observed 68 ms, so it detects regressions and is no guarantee. |
| `LeaseDelegateTest` waits for the changed deployment, instead of the next epoch | As strict. The set-up still asserts that only one store has the promotion when the registry dies. `< promotionEpoch` instead of `== epoch` allows only unrelated epochs before it. The assertions on the reads and their generation are unchanged. |
| Simulated stores warm up at their first start | Stricter: a state of real nodes is simulated again, and no check changed. The extra random draw shifts every seed, so a fixed seed may no longer reach the case for which it was chosen. The shift exposed a view that was reported `READY` in an unconfirmed epoch, which was fixed in the product. |
| The fault check's rule M2 requires a bad promotion to be undone after 10 reads that end 3 s before the watch does, instead of 20 reads within 5 s of the promotion's call | Stricter. A watch of 8 s starts after that call does, so the new period contains the old one, and half as many reads suffice. Of the 82 bad promotions in the seven records of runs 1 to 3, the old rule binds 32, and the new one those and 22 more. 81 were undone, and the other ended as `UNREAD`, with too few reads for either rule. Both rules ignore a watch's last 3 s, so neither detects the [counts that a crashed store node loses](bugs/watch-forgets-counts.md). |

## Reviewed later

- `CoordinatorTest.otherCommandsProceedWhileDefinitionsAreCheckedInTheBackground` held every background queue. Rollouts are now planned on a queue of their own, so it holds the three queues that it held before.
- The scenario's request views (one reads `request.time` into an output, and one must have an event time without faults) are stricter than before seeds 453 and 745 failed.

## The extension of watches, reviewed by someone other than its author

| Change | Verdict |
|---|---|
| `newLeaderPassesOnlyAWatchWhoseStoreProcessesItHasHeard` waits 20 s longer for `INCONCLUSIVE` | As strict. The verdict is later by design, and the test asserts `WATCHING` where it expected the verdict before. The three `PASSED` cases are unchanged, so they also show that those watches are not extended by much. |
| `RestoredCatalogTest.modelVersionsAndARunningWatchAreRestored` waits 12 minutes instead of 6 | As strict: the same state and rollback target, and a new assertion that the watch outlasts its original end. Its loop is paused for the first 6 minutes, so the second 6 bound the 5-minute watch as before. Judged by reading. |
| `returnToAnEarlierTopicIsAGap` rejects "other writer catch up" | As strict as the original about the reason, and stricter about the topic. `Continuity` prints those words exactly for `HANDOVER_PENDING`. No assertion ties them to that message, so rewording it would weaken the test unnoticed. Judged by reading. |
