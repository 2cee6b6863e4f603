# Edits of a manifest's `retention` and `source_number` were accepted

**Found by** an independent tester of file input and training sets.

**Symptom.** `training-set` accepted a manifest whose retention was changed from 30d to 1d, and turned a `PRESENT` row into `NOT_FOUND`. With another
`source_number` it accepted the history of another generation.

**Cause.** The id and the fingerprints omit both fields, and the view's number, so that they are equal in every cluster.

**Fix.** The file has a checksum of these three fields for each generation. 0.2.0 refuses a manifest with any unknown field, so the checksum ends the view's
`description`, and reading the file removes it again. Whitespace or the order of keys would not survive a JSON library.

**Failed attempt.** The first fix only refused a retention below `max_staleness`, and concluded that no field could carry a checksum. That check stays for the files
of 0.1.0 and 0.2.0. An edited number in such a file cannot be detected, because another cluster could have written the same bytes.

**Test.** `ManifestTest.rejectsEditsOfFieldsThatNoFingerprintCovers`, and `TrainingSetBuilderTest.manifestWithAnEditedRetentionIsRefused`, which was expected to fail.

**Cost.** Clients of 0.2.0 and readers of the JSON see the checksum in the description. A manifest keeps only the first 4,060 characters of a view's description.
