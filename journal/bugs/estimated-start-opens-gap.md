# An ingest node's first start can be a gap of milliseconds

**Found by** a random failure of `KafkaRecordLossEndToEndTest` on a busy machine.

**Symptom.** A generation that only one ingest node had written was refused with `INPUT_GAP`. The node had skipped backlog records that lack an added column. A topic whose first records are deleted takes the same path.

**Cause.** Two clocks dated one moment. The node dated the missing backlog by its estimate of cluster time, and the registry dated the first write by its own time at the first checkpoint, milliseconds later.
The estimate can be ahead, because the registry corrects its time backwards and a store node keeps an estimate that fits a slow grant. A build with 100 ms added to the estimate failed in the same way; the error in the failed run itself is unknown.
An estimate that is behind could date a real loss just after the start before the first write, which hid it.

**Fix.** An opened session reports the registry's time of the writer's last checkpoint. A node reopens its session after its first checkpoint, limits its first start to that time, and dates later events after it.

| Rejected option | Why |
|---|---|
| The gate ignores gaps below the allowed clock skew | A real loss just after the start is as short. |
| Wait 250 ms before the first checkpoint | It does not help an estimate that is behind. |
| Use the time at which the session opened | The backlog ends later, after an outage of the broker by any amount. |

**Test.** `StatedIntervalTest.missingBacklogPrecedesTheFirstCheckpointDespiteAClockThatIsAhead` and `backlogRecordWithoutAnAddedColumnAfterARowIsALoss`. The end-to-end test passes with 100 ms added to the estimate, and with 200 ms subtracted.

**Cost.** One more commit at a writer's first start. `WriterReply` gains `checkpointTime`.
