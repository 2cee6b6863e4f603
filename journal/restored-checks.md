# Checks that 0.4.0 had weakened

A review of the history from 0.3.0 to 0.4.0 listed the checks that had been loosened or deleted. This is their state in 0.4.1.

| Check | In 0.4.0 | Now |
|---|---|---|
| `SourceLag` | A refused write counted as sent. | Only a write that may have saved rows counts. |
| `DelayedReplicaTest`, the slowest withheld read | Up to 1,000 ms | 700 ms again, under the higher load |
| `SimulatedStoreServer` | No warm-up at a first start | Every start warms up. |
| `LargeClusterTest`, messages per read | 1.06 | 1.01 again |
| `RowFileFaultTest`, the waits for a repair | 15 and 12 s | 5 and 4 s again |
| `CachePlacementTest`, the layout of 60 nodes | 60 s instead of 20 | 30 s. It fails with 20, because delayed keyspaces need reshards too, which run one at a time. |
| `EventCrossingTest`, the clocks of client and store | 250 ms instead of 50 | 100 ms. Seed 29 had a right answer at 55 ms. |
| `RequestChecker` | A row may lack an event time under faults. | Unchanged. The client omits that time by design when its wall clock disagrees with a reply, and the check demands it without faults. |
| `ImportRetransmissionTest` | Syncs of up to 350 ms | Unchanged. It asserts that imports were sent over twice, so it fails if its seed stops causing retransmissions. |
| `ScaleTest`, the log bytes of a mass rollback | 660,000 instead of 1,000 | Unchanged: the log holds each deployment's outcome by design. |

The 23 test classes that the redesigns deleted were not compared case by case.

## Seeds that had failed without an explanation

| Seed | Cause |
|---|---|
| 2119 at 685f26b6: a row without an event time | It still reproduces there. The read took 614 ms, the time for which a voter withheld its reply, and that reply had the cluster time of its start. So the client took its wall clock for wrong. `ReadFrames.markWithheld` now adds the wait to that time. |
| 518: a write waited 9 s | Several delayed keyspaces were resharded [in succession](cells.md). The manual's bound applies to each. |
| 5384: a refusal for memory after 1.06 s | Not traced again. The simulator now ends a memory fault [at the registry's next grant](changed-checks-of-0.4.1.md#a-memory-fault-lasts-until-the-registry-has-a-report). |

## Scripts whose set-up 0.4.0 no longer has

| Bug | Test |
|---|---|
| `dead-topic-hidden-by-added-column` | `InputContinuityTest.feederOfOneTopicDoesNotHideAnotherTopic` |
| `deposed-primary-acknowledges` | `IsolatedPrimaryTest` |
| `full-disk-with-archive-loops` | `LastingFaultTest.nodeThatStopsAfterEachRegistrationLosesItsReplicas` |
| `idle-session-vouches-for-moved-producer` | `KeyGateTest.idleSessionDoesNotVouchForPushesBesideOtherEntities` |
| `known-correction-drops-new-rows` | `CorrectionTest.newRowIsServedAfterTheCorrectionOfTwoFutureRows`, new |
| `return-to-earlier-topic-is-no-gap` | `KafkaRecordLossEndToEndTest.returnToAnEarlierTopicIsAGap` |
| `row-after-correction-beats-newer-snapshot` | `CorrectionTest.snapshotReplacesAnOlderRowThatFollowedTheCorrectionOfAFutureRow`, new |
| `second-gap-dropped-as-repeat` | `WriterContinuityTest.secondOutageOutlastsASnapshotFromItsStart`, new |
| `second-restore-keeps-first-gap` | `RestoredCatalogTest.oneDeclarationEndsTheGapsOfTwoRestores`, new |
| `writer-sends-restore-rows` | `RestoreAccessTest` |

The four new tests passed at once: those bugs had stayed fixed.
