# A command exited with 0 although stdout could not be written

**Found by** an independent test of the command line.

**Symptom.** `manifest create > FILE` on a full disk left an empty file without an error.

**Cause.** `PrintWriter` and `System.out` swallow I/O errors.

**Fix.** A command that has succeeded checks both, and otherwise exits with 3 and says that it has run.

**Test.** `GenlockTest.resultThatCannotBeWrittenToStdoutIsAFailure`.

**Cost.** A closed pipe gives exit code 3 too.
