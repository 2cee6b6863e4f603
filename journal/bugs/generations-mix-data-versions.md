# A read of two generations of a source can hold two data versions

**Found by** a review of the fix for [groupings](groupings-mix-data-versions.md). It is open, and was shown only in the simulator.

**Cause.** A replace load also replaces the generations that its source feeds. Each has its own ids and switches by itself, and replies name only those ids.

**What a fix needs.** The ids of one change are not at fixed distances between generations, and a rollback may change only some of them. A reply would have to name the change that made each version.

**Test.** `VersionSwitchTest.generationsOfOneSourceHaveOneDataVersion`, an expected failure.
