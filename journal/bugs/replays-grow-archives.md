# Each replay grows an archive (open)

**Found by** the developers, who documented it.

**Symptom.** A row that the served as-of time hides is stored once for each time that it is written. By the code, so is each archived row of an export that a reshard restarts. Answers are right, and the space returns when the archive expires.

**Cause.** An archive has no index, so a primary cannot tell whether it holds a row.

**Fix.** None. An index would take table memory for every archived key, which archives exist to avoid. A fix needs an external sort of archive files that is safe beside checkpoints, purges and running scans. That was not attempted.

**Test.** `DataVersionTest.replayOfAnArchivedRowDoesNotGrowTheArchive` in `store` is expected to fail.

**Also rejected.** A bounded cache of row digests does not hold a replay that is larger than itself, and an unbounded one turns growth on disk into growth of table memory.
