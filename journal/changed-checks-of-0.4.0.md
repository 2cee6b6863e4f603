# Changed checks of release 0.4.0

## Fault and size tests, reviewed by someone other than their author

| Change | Verdict |
|---|---|
| `InFlightRowsTest` accepts a prompt `MANIFEST_NOT_ADMITTED` | The old test was wrong, since its operator revokes manifests. The new one relied on the checker, which judges no refusal after a change with an unknown outcome. It now asserts that there is none, and is as strict. |
| `ImportRetransmissionTest` has syncs of up to 350 ms | As strict, but [it depends on its seed](bugs/reshard-copy-waits-for-visibility.md). |
| `ScaleTest` allows a rollback 720,000 bytes instead of 1,000 | Weaker by design: an outcome grows with the deployments, so the old property is gone. It measured only the last entry of a transaction. It now sums all, and allows 660,000 bytes for the measured 606 KB. |
| `MemoryAdmissionTest` searches the log for a row's text | Weaker, since it would miss an encoded row. It now also requires the load's entries together to be smaller than one row. |
| The quiet period needs a successful correction | The checker is unchanged. Its only correction could get the designed `CONFLICT`, so the final calls now make one that no switch overlaps (`FinalCallsTest`). |

`shard recover --discard-untracked-rows` was also run on real processes, with a rollback window of 20 s. Without the flag, the command, its dry run and the HTTP route refused.
With it, the undone load's rows were gone, another source kept its rows, and a new replace load was served.

## Reviewed later

- `CoordinatorTest.otherCommandsProceedWhileDefinitionsAreCheckedInTheBackground` held every background queue. Rollouts are now planned on a queue of their own, so it holds the three queues that it held before.
- The scenario's request views (one reads `request.time` into an output, and one must have an event time without faults) are stricter than before seeds 453 and 745 failed.
