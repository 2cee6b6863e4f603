# A replace load of an expanded glob deleted the keys of an unfinished partition

**Found by** an independent test of file loads.

**Symptom.** The shell left out `region=b`, which had only `_temporary`, and the load deleted its keys.

**Cause.** Only the directories above the named files were checked.

**Fix.** A replace load that names local task outputs one by one also checks the sibling `name=value` directories, at every level.

**Test.** `JobOutputTest.replaceWithAnExpandedGlobIsRefusedBesideAnUnfinishedPartition`.

**Cost.** A replace of `day=1/*` without quotes is refused while `day=2` is being written, because the two look the same. The refusal says to name the directory or quote the glob. Merge loads and training sets are not checked, since they delete nothing.
