# The upgrade from 0.1.0 executed a refused promotion

**Found by** an independent tester of upgrades.

**Symptom.** A promotion that 0.1.0 had refused for a stalled writer was served after the upgrade, and a later deployment was gone.

**Cause.** 0.2.0 excuses the lag and the gaps of a redundant writer, and also did so for entries of 0.1.0.

**Fix.** The rules for redundant writers, inherited proofs and ended gaps each have a branch for 0.1.0.

**Test.** `LogReplayTest`, which also compares each source's progress with the snapshot that 0.1.0 took. `LateWritersTest`.

**Lost once.** The move of the old rules to `LateWriters` dropped the branch for redundant writers. No recorded log has such a refusal, so `LogReplayTest` passed, and only a rerun of the case showed it.

**Cost.** As in [the lost changes](upgrade-replays-log-under-new-gate.md).
