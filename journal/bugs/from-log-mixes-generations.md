# `--from-log` mixed seconds and minutes

**Found by** an independent test of training sets.

**Symptom.** With `allow_differences`, one column had the values of two generations, all reported as the first.

**Cause.** Every accepted generation counted.

**Fix.** A feature is taken only from the generations in which the manifest's own rules find no difference from the first. Otherwise it is `INCOMPLETE`, with a warning.

**Test.** `LogJoinTest.onlyFeaturesThatDifferAreLeftOutOfAnotherGeneration`.

**Cost.** To train on the other reads, give a manifest that names their generation first.
