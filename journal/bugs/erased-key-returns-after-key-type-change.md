# An erased key returned after its entity's type changed

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** The string key `004711` was erased. After the entity became an `int64`, a load of the same file served the row.

**Cause.** A key was hashed only in the types that its entity had at the erasure.

**Fix.** From cluster version 3, a key that another type would spell differently gets a second digest, in a record whose name has that type. It matches only sources of that type, so the string key `4711` stays.

**Test.** `ErasureTest.erasureCoversTheSpellingThatAKeyHasInAnotherType`, `SweeperTest.otherSpellingOfAnErasedKeyMatchesOnlyItsType`.

**Cost.** A second hash for each old row of an entity that has such a record. An `int64` key that was erased as `4711` cannot cover a later string key `004711`.
