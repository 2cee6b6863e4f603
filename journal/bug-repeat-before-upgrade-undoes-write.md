# A key from before `cluster upgrade` is unknown to other gateways (open)

**Found by** an independent tester of repeats.

**Symptom.** A keyed write from before `cluster upgrade`, repeated after it at another gateway, undid a later write of equal event time in 2 of 2 tries.

**Cause.** Below cluster version 3 the registry records no created times, so each gateway knows only its own keys, as in 0.2.0.

**Fix.** None was attempted, for lack of time.

**Test.** `CreatedTimeTest.repeatAtAnotherClientKeepsItsCreatedTimeBeforeTheClusterUpgrade` is expected to fail.

**Cost.** None.
