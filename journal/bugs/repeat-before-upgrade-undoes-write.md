# A key from before `cluster upgrade` is unknown to other gateways (open)

**Found by** an independent tester of repeats.

**Symptom.** A keyed write from before `cluster upgrade`, repeated after it at another gateway, undid a later write of equal event time in 2 of 2 tries.

**Cause.** Below cluster version 3 the registry records no created times, so each gateway knows only its own keys, as in 0.2.0.

**No fix exists if a gateway of 0.2.0 took the first attempt.** Only its memory holds the key, and the upgrade restarts it. Once the later write has replaced the row, the cluster's state equals that of a history without the first attempt, in which the write must win.

**Failed attempt**, for gateways of this release. The only keyed storage in a registry of 0.2.0 is its reply cache. A request with the negated created time as its expected epoch is refused, and each repeat gets the first refusal, which quotes that time.
That worked against a real registry of 0.2.0. But 50,000 such requests in 45 s evicted the key of another change, so ordinary writes could make a retried rollback act twice.

| Rejected | Reason |
|---|---|
| Refusing keyed writes without `_created_time` until the upgrade | It stops producers that follow the documentation of 0.2.0 during a rolling upgrade. |
| Copying each client's keys to the registry at the upgrade | It misses earlier repeats, and the keys of a gateway that has failed, which is the usual reason to repeat elsewhere. |

**Test.** `CreatedTimeTest.repeatAtAnotherClientKeepsItsCreatedTimeBeforeTheClusterUpgrade` is expected to fail.
