# A salvage missed a shorter retention of the last second

**Found by** an independent tester of the operator's tools.

**Symptom.** All nodes were killed just after a retention was added. After `salvage --backup`, the backup's view served `NOT_FOUND` for fresh rows.

**Cause.** The sweep preceded the saving of the layout.

**Fix.** That of [salvage-serves-dropped-source](salvage-serves-dropped-source.md).

**Test.** Its tests cover the wait for the layout, but not this trigger of it.

**Cost.** See there.
