# A write that was refused for the 8 MiB limit saved its other rows

**Found by.** The developers, who documented it; a tester reproduced it.

**Symptom.** A call with 50 small rows and one that expands beyond 8 MiB got 413, and the 50 were served.

**Cause.** Only the primary can know the size of the derived columns, after other rows have committed.

**Fix.** That of [owner-blocks-other-teams-writes](owner-blocks-other-teams-writes.md): the write succeeds. It still fails at a row whose copies in eight or more fed generations exceed the limit without any derived value.

**Test.** `EntryProducerTest.writeWithARowThatExpandsBeyondTheLimitIsSavedWhole`.

**Cost.** No further cost.
