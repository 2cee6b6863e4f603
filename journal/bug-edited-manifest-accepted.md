# Edits of a manifest's `retention` and `source_number` are accepted (open in part)

**Found by** an independent tester of file input and training sets.

**Symptom.** `training-set` accepted a manifest whose retention was changed from 30d to 1d, and turned a `PRESENT` row into `NOT_FOUND`. With another
`source_number` it accepted the history of another generation.

**Cause.** The id and the fingerprints omit both fields, so that they are equal in every cluster.

**Fix.** `training-set` refuses a retention below `max_staleness`, which no cluster can have. That covers every edit of the retention that changes a value;
others only exchange `STALE` and `NOT_FOUND`. An edited `source_number` is still accepted. A checksum of the file would detect it, but 0.2.0 refuses a manifest
with any unknown field, so its gateways and model servers could not read new manifests during or after a rolling upgrade. 0.2.0 recomputes the id and the fingerprints, and the only other fields that it accepts are the users'
own descriptions and owners, so no field can carry the checksum. It would also protect little: naming the same files `--source orders@1` gives the same wrong
training set without any edit. Stopping every model server of 0.2.0 at its next manifest was judged the greater harm.

**Test.** `TrainingSetBuilderTest.retentionBelowMaxStalenessIsRefused`. `manifestWithAnEditedRetentionIsRefused` is expected to fail.

**Cost.** None.
