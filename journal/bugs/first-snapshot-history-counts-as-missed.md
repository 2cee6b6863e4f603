# The old keys of a first snapshot count as missed under `initial_load: none`

**Closed** by [the comparison without memory](../memoryless-comparison.md), and tested by `FirstSnapshotTest`. The rest describes release 0.3.0.

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** A producer pushes to two generations. The first replace load of the newer has 49 old keys that the older never had, and a rollback is refused.

**Cause.** As in 0.2.0, `SuccessorMonitor.findHistoryMicros` exempts no keys of a generation with `initial_load: none`.

**Failed attempt.** The primaries collected the old keys again after the first replace load. The case still failed on real processes, so that was reverted.
A second attempt gave these generations a history time from cluster version 3 on. It failed `ProducerMoveContinuityTest.onlyAGenerationWithAnInitialLoadMayHoldKeysThatTheOlderNeverHad`, and was reverted too.

**Why it is open.** The older generation does lack those keys, so the refusal is safe. An exemption would extend [a wrong answer](backdated-new-key-counts-as-history.md) to these generations.

**Test.** `DataVersionContinuityTest.generationWithoutARequiredLoadMayHoldOldKeysOfItsOwn`, expected to fail.
