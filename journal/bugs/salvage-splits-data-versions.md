# A salvage during a switch gave the groupings of one source two data versions

**Found by** an independent test of the operator's tools.

**Symptom.** All nodes stopped after one grouping had switched to a replace load, and before the other. The restored source served both versions in one vector, and its next load could not be rolled back.

**Cause.** `RowSpool` chose the newest served version for each grouping and generation by itself.

**Fix.** A shard that serves the staged version shows that its change is sealed. All groupings and generations of that source then take their staged version, whose rows were spooled already.
The state `SWITCHING` in the layout is not the evidence, because the layout may be older than the shard's log.

**Test.** `RowSpoolTest.generationsOfOneSourceSwitchTogether`. The find's script covers groupings.

**Cost.** None.
