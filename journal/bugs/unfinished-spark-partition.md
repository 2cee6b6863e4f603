# An unfinished Spark job was loaded as an empty partition

**Found by** an independent tester of file input and training sets.

**Symptom.** A replace load sealed without a warning, and deleted the 400 keys of a partition whose files were still in `_temporary`.

**Cause.** Only the directories above the files that were found were checked.

**Fix.** `FileFinder` checks each directory that it lists, or in which a glob's name is absent. The check also covers `.spark-staging-*`, and staged
files that are newer than the `_SUCCESS` of an earlier job.

**Test.** `InputAccountingTest.partitionWhoseJobHasCommittedNoFileIsRefused` and `successOfAnEarlierJobDoesNotCoverALaterOne`.

**Cost.** A second listing of each directory. A glob that the shell expands names only files, so a directory without any still goes unnoticed.
