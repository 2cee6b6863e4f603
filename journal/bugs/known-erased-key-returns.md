# An `int64` key that was erased as 4711 returned as the string `004711`

**Found by** an independent test of erasures.

**Symptom.** After the entity became a `string`, a load of the same file served the erased row.

**Cause.** A string key was looked up only as it is spelled, and the erasure knew only the caller's spelling.

**Fix.** A record has `hasInt64Keys` if its entity was an `int64` in every generation. A string key that converts to an integer is then also looked up in its decimal form. Records of string keys are not, because `004711` may be another customer than `4711`.

**Test.** `ErasureTest.erasedInt64KeyCoversItsSpellingsAfterAChangeToString`.

**Cost.** 14 bytes for each such record, and a second hash for an old row with such a key. Erasures of earlier releases have no flag, because their entity's type at that time is not recorded.
