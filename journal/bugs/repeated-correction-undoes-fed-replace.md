# A repeated correction undid the replace load of a fed generation

**Found by** an independent tester of the core.

**Symptom.** A correction went to a generation that feeds an older one, which then got a replace load. The repeat succeeded, and revived a key that the load had deleted.

**Cause.** Only the written generation was checked for a switch of data versions, which drops the trailers that identify a repeat.

**Fix.** Every generation that a row reaches is checked.

**Test.** `RepeatedCorrectionTest.correctionIsRefusedAfterAFedGenerationHasSwitchedItsDataVersion`. It was not run before the fix; the tester's script now passes.

**Cost.** None.
