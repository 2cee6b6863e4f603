# The upgrade from 0.1.0 executed a refused apply

**Found by** an independent tester of upgrades.

**Symptom.** An apply that 0.1.0 had refused for memory took the generation number of a later one, so a pinned model read -5000 instead of 500.

**Cause.** The replay estimated 16 bytes of overhead per row, and 0.1.0 had estimated 32.

**Fix.** `MemoryEstimator` uses 32 bytes under the rules of 0.1.0.

**Test.** `LogReplayTest`, whose random histories apply definitions with little free memory.

**Cost.** As in [the lost changes](upgrade-replays-log-under-new-gate.md).
