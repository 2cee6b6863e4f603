# Delegates that pause together during an outage wait for the registry

**Open.** It is the cost of the fix of [known-confirmed-stopped-delegates-still-serve](known-confirmed-stopped-delegates-still-serve.md). That bug returned overwritten values, so the fix stays.

**Symptom.** The registry is down, and pauses of over 3 s leave no majority of the delegates running. Reads fail until the registry returns.

**Attempt.** A pause counted only if the registry had been granting leases just before it. That passed this bug's test and the earlier bug's, but failed `LeaseDelegateTest.delegatesThatPausedDuringAnOutageAndWereTakenForStoppedGrantNoLease`: the resumed nodes held leases on a deleted deployment. It was reverted.

**Why no fix exists.** In both histories the registry falls silent, the delegates pause, and they resume without reaching it:

1. The registry was down all the time.
2. It returned during the pause, an operator confirmed that the delegates had stopped, and a change was acknowledged.

The delegates observe the same, and serving is wrong in the second. The registry cannot refuse the operator, because it observes what it would of dead machines.
A delay of each confirmation would let shorter pauses pass. It would also delay every `shard recover`, and not cover a pause that ends behind a cut.

**Test.** `LeaseDelegateTest.readsOutlastAPauseOfAllDelegatesDuringAnOutage`, expected to fail.
