# Bug: rolling-restart-refuses-writes

**Found by** `genlock bench --fault rolling_restart` at 600,000 vectors/s and 100,000 rows/s.

**Symptom.** Clients refused writes with `OVERLOADED`, and read p99 was 24 to 41 ms. Release 0.3.0 had no refusal, and 7 to 10 ms.

**Causes.** The [pacing for joiners](slow-joiner-never-joins.md), new in 0.4.0, held back a busy shard's commits for the seconds of its snapshot. And the next node stopped while the restarted one still ran uncompiled code.

**Fix.** A joiner's first pass is not paced, and `/replicated` waits for the JIT compilers. [The rolling restart](../rolling-restart.md) has the measurements.

**Tests.** `LastingFaultTest.firstSnapshotOfAJoinerDelaysNoWrite`, `CatchUpPacerTest` and `CompilationMonitorTest`.

**Cost.** A rolling restart takes at least 2 s longer for each store. A joiner that is slower than the writes falls further behind before they are paced.
