# A replayed recovery of 0.1.0 got a forced recovery epoch

**Found by** a developer, by reading the rules that changed since 0.1.0.

**Symptom.** Not seen on real processes. A registry node that replayed the command had another roster than one that loaded a snapshot of 0.1.0.

**Cause.** The field is newer than 0.1.0, and was set without a branch.

**Fix.** It stays 0 under the rules of 0.1.0.

**Test.** `LogReplayTest.recoveryByRelease1HasNoForcedRecoveryEpoch`.

**Cost.** None.
