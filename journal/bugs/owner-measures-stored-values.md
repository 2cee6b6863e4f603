# An owner can infer another team's values from the sizes of its views

**Open.** Found by a review of the roles.

**Symptom.** A token with only `owner:team_*` applied views whose length encodes one character of one row. The sizes in the reply spelled the value.

**Cause.** An owner may run its own expressions on any source, and sees their cost.

**Why it stays.** No code was changed. An estimate in the reply would make the reproduction pass and leave the leak. The same length shows in `status`, `feature list`, the nodes' memory and its metrics, and one bit in each refusal for memory and in the time that a backfill takes. Rounding does not help, because the expression can make every row as long as it likes.
Only a rule on which sources an owner's views may read closes all of them. That is a new role, and the existing tokens of teams that share a source would stop working.

**Test.** `MemoryAdmissionTest.sizesThatAnOwnerSeesDoNotDependOnStoredValues`, expected to fail.
