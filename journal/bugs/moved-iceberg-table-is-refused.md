# A moved Iceberg table was refused as damaged

**Found by** an independent test of the fix for [truncated manifests](truncated-iceberg-manifest-drops-rows.md), before the release.

**Cause.** That fix demanded each stated length. `rewrite_table_path` of Iceberg 1.10 rewrites the manifests, but keeps their old lengths in the manifest list.

**Fix.** If the length of an Avro file differs, its records are counted, and it is refused only if some are missing. Other formats notice a truncation themselves.

**Test.** `IcebergReaderTest.completeManifestOfAnotherLengthIsRead`.
