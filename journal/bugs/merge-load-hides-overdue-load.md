# A merge load of one event made an overdue event source current

**Found by** an independent test of the fixes for 0.4.1.

**Symptom.** Five hours after the last export, a load of one event without `--complete-since` turned `STALE` into `PRESENT`. A skipped nightly file was hidden in the same way.

**Cause.** Such a load counted as a delivery of the input `push`, whose pauses within `max_lag` are no gaps. The registry knew only its newest event, so it could not tell a repair from the next file of a job.

**Fix.** The seal names the first event after the files' last pause of over `max_idle`, which already dated replace loads. One rule, `EventCoverage.hidesPause`, now judges undeclared pushes and such loads: writes that resume over `max_idle` after the history, but too early to leave a gap, are no progress. The load warns, and names the `--complete-since` that makes it count.

**Rejected.** Never counting such loads is simpler, but leaves every job that loads its files without `--complete-since` `STALE`. Judging by the oldest event lets one old correction in the file hide the pause.

**Wrong first attempts,** which the tests found. With only the load's date as its period, the printed remedy dropped the earlier history. And `max_lag` joined merge loads across a hole, after a replace load with an older as-of time or a stated load that skipped a period; the earlier merge loads are now forgotten then.

**What files cannot tell.** A partial file that has an event in every `max_idle` since the last load counts as the next file.

**Test.** `EventCoverageOracleTest.mergeLoadWithoutAPeriodCountsIfItContinuesTheHistoryAndHidesNoHole`, and `EventSourceTest.mergeLoadOfOneEventDoesNotAdvanceTheWatermarkOfALoadedSource` with the three tests after it.

**Cost.** One field in the seal. Seals over HTTP and from 0.4.0 lack it, so they need `complete_since` if their newest events are over `max_idle` apart.
