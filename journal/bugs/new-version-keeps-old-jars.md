# `./genlock` kept the jars of the previous version

**Found by** a rerun of the bugs' scripts after the version had changed to 0.4.1.

**Symptom.** In an existing checkout, reading a table failed with `NoSuchMethodError`.

**Cause.** The script copies the jars of the tools and of `lakehouse` by a pattern, and Maven leaves those of other versions in place.

**Fix.** It deletes the project's jars before each build, and keeps the compiled classes.

**Test.** `BuildScriptTest.buildStartsWithoutTheJarsOfAnEarlierVersion`.
