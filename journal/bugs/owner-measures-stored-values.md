# An owner can infer another team's values from the sizes of its views (partly open)

**Found by** a review of the roles.

**Symptom.** A token with only `owner:team_*` applied views whose length encodes one character of one row. The sizes in one reply spelled the value.

**Cause.** An owner may run its own expressions on any source, and saw their cost.

**Fix.** An apply or backfill evaluates an owner's views only on sources that it owns, and estimates the others from their types. `status` and `feature list` show an owner no size of another source or of its views; a source's size includes its derived columns.
Callers with other owner roles no longer share a reply.

**Open.** The store nodes' memory still grows by the real size, and every caller sees that figure, also in the metrics and as the free memory in a reply. That gives one number for each apply, in steps of a memory page, mixed with all other writes.
Rounding does not help, because the expression can make every row as long as it likes, and nor does a limit to types of fixed width, because a null is shorter than a value.
Only refusing an owner's stored features over other teams' sources closes it. Teams share sources by design, so the tokens that 0.4.0 issued for their CI would stop working.

**Test.** `MemoryAdmissionTest.sizesThatAnOwnerSeesDoNotDependOnStoredValues` and `ownerSeesOnlyTheSizesOfItsSources`. `TableMemoryTest.memoryThatAnOwnerSeesDoesNotDependOnStoredValues` is expected to fail.

**Cost.** Such a view can be refused although it would fit, or fail during its backfill although it was admitted.
