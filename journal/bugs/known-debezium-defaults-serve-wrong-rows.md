# A NULL in a column with a default was served as that default

**Found by** the project itself, which listed it as a limit; an independent test reproduced it.

**Symptom.** With Kafka Connect's default settings, `x = NULL` was served as 5.

**Cause.** The converter replaces the null, and the node did not read the schema's defaults.

**Fix.** `SubstitutionCheck` stops at a value that equals the default of a nullable column, until an event shows that nulls are kept. See [Change streams](../change-streams.md#values-that-stand-in-for-others).

**Test.** `ChangeStreamTest.defaultOfANullableColumnNeedsProofThatNullsAreKept`.

**Cost.** A snapshot does not show the setting, so such a table may need `--accept-column-defaults`. Without a schema nothing is detected.
