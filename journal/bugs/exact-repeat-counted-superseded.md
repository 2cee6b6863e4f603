# An exact repeat of a loaded row was counted as superseded

**Found by.** An independent tester of rows, data versions and erasure.

**Symptom.** Pushing the rows of a replace load again, with their created times, counted all of them as superseded although they were served.

**Cause.** A row dated up to the as-of time was never compared with the served row.

**Fix.** It is compared, and not counted if equal. It is still archived.

**Test.** `DataVersionTest.exactRepeatOfALoadedRowIsNotCountedAsSuperseded`.

**Cost.** None.
