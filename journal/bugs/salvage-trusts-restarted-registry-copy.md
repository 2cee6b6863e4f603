# A salvage with a restarted registry copy lost sources and erasures

**Found by** an independent tester of the operator's tools.

**How it showed.** The only registry node was started from a copy, and the store nodes exited and named `salvage`. With that directory, the salvage silently lacked a later source and a later erasure.

**Cause.** The salvage compared only epochs. The copy had issued epochs again for each refused node, so its layout passed for the newer one, and its time had advanced.

**Fix.** The salvage reads each store directory's registry position. If the catalog lacks one but has a later time, it counts as of its last history entry before that position's time, and loses its rosters. The command refuses if some of the directories followed the copy, or if the copy accepted a caller's change. Replaying the log only up to the fork was not chosen, because a snapshot may be past it.

**Test.** `OldRegistryCopyEndToEndTest`.

**Cost.** The printed time, and the start of the restore's gap, may be earlier than the copy.
