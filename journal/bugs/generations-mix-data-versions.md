# A read of two generations of a source held two data versions

**Found by** a review of the fix for [groupings](groupings-mix-data-versions.md).

**Symptom.** On three store processes, 95 of 13,620 reads of one vector held two versions during 40 replace loads. After the fix, none of 28,111 reads did during 120 loads, and none failed or lacked a row.

**Cause.** A replace load also replaces the generations that its source feeds. Each has its own ids and switches by itself, and replies named only those ids.

**Fix.** A route knows which of its sources are generations of one name (`SourceFamily`). Replies report them as one source, with the highest version id that they have in the node's image. The client's check is unchanged, but one key that is read in two generations now asks for it too.

**Rejected.** A reply could add the other generations' ids of the same change. That marks it as outdated for good once one generation gets a load of its own. A family of all generations in the image would change its id when one is retired, so that two nodes' replies are never compared.

**Test.** `VersionSwitchTest`: `generationsOfOneSourceHaveOneDataVersion`, `batchOfTwoGenerationsHasOneDataVersion`, and `loadOfOnlyOneGenerationBlocksNoLaterRead` for the other direction.

**Cost.** Other routes pay one test of an empty map for each request that lists versions. A read of two generations waits for the switch of both, and for each of its nodes to learn of the seal. A client of 0.4.0 gets the check only for reads of several vectors.
