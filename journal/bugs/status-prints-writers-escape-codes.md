# `status` printed a writer's escape codes and line breaks

**Found by** an independent test of the command line.

**Symptom.** A `last_rejection` cleared the operator's terminal and forged a line of the report.

**Cause.** Only table cells were cleaned, and not the notes.

**Fix.** Every note has its control characters replaced.

**Test.** `GenlockTest.statusPrintsEachNoteAsOneLineWithoutEscapeCodes`.

**Cost.** None.
