# An offline manifest took another generation's files

**Found by** an independent test of training sets.

**Symptom.** With a manifest from `--definitions`, training took `stats@1` in seconds, while the cluster served `stats@2` in minutes.

**Cause.** Every source of such a manifest had the number 1, which nothing told from the number of a cluster.

**Fix.** Its `source_number` is 0. It takes the one generation of a source that is given, and refuses several.

**Test.** `TrainingSetBuilderTest.offlineManifestTakesTheOnlyGivenGenerationOfItsSource` and `FeatureListTest`.

**Cost.** `training-set` of 0.4.0 cannot use such a manifest. Files do not state their units, so files of the wrong generation still pass if they are the only ones. Offline manifests of 0.4.0 keep the number 1.
