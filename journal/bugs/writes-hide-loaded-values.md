# A good replace load over HTTP or from Java was refused for "only nulls"

**Found by** a review of the value checks.

**Symptom.** If every key with a value in a column was written during the load, the seal was refused.

**Cause.** A write replaces its key's loaded row in the staged version before the shards profile it, so a bad load and this good one leave the same rows.

**Fix.** The writers report the columns in which they have sent a value, with `RecordLoadedColumns`. If written rows are kept, those columns do not count as empty. Counting in the primaries' memory was rejected, because a new primary would lose the counts. Skipping the check whenever a key was written would turn it off for every source with a stream.

**Test.** `ReplaceValueCheckTest.loadedValuesOfKeysThatAreWrittenDuringTheLoadSuffice`, `DataVersionEndToEndTest.httpLoadWhoseOnlyValueIsOverwrittenMeanwhileIsServed`.

**Cost.** One registry change for each load and gateway, and one more for each column whose first value comes later. A gateway encodes a load's rows once more, and so does the Java client while a column has had no value. Beside writes, a value in an older row of a key also counts.
