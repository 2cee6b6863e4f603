# A label file that was replaced during `training-set` gave rows another row's label

**Found by** an independent tester of file input and training sets.

**Symptom.** 1,000 of 1,000 labels were wrong, with exit status 0.

**Cause.** Keys were read before the join and Parquet labels after it, and only a grown row count was noticed.

**Fix.** Labels are copied before the join. The command is refused if a file's identity, size or modification time changed between the two reads.

**Test.** `TrainingSetBuilderTest.labelFileThatIsReplacedAfterItsKeysWereReadIsRefused`.

**Cost.** The copy of the labels.
