# An update of another column turned a large enum, inet or domain array into NULL

**Found by** an independent test with PostgreSQL and Debezium.

**Symptom.** The arrays were served as `NULL`, without a gap.

**Cause.** The node assumed that Debezium has a placeholder for every array of strings, and that any old row is whole.

**Fix.** `SubstitutionCheck` stops at a null array of any type and at a null bit string, in an update or a change of the key, unless the events prove `REPLICA IDENTITY FULL`. See [Change streams](../change-streams.md#values-that-stand-in-for-others).

**Test.** `ChangeStreamTest.nullOfAnUpdateNeedsTheOldValueOrAFullIdentity`, and `ChangeStreamEndToEndTest`.

**Cost.** A table with real null arrays needs that identity, or `--accept-empty-values`.
