# A wait for the layout hid a hung disk

**Found by** an independent tester of the fix for [salvage-serves-dropped-source](salvage-serves-dropped-source.md), which caused it.

**Symptom.** A primary's disk hung, and a retention was changed. In a quiet cluster the node stayed live, and writes to its shards failed after 30 s.

**Cause.** Only appends measured the disk, and the node appended nothing.

**Fix.** Without an append, the wait for the layout counts as the duration of a sync.

**Test.** `SavedLayoutTest.nodeThatCannotSaveTheLayoutIsExcluded`. The simulator's disk stalls now delay the layout too.

**Cost.** None.
