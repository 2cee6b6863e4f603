# A data rollback left a newer generation on the bad version

**Found by.** The developers, who documented it; a tester reproduced it.

**Symptom.** `source rollback stats@1` succeeded with a warning, and `stats@2` went on serving the bad load.

**Cause.** A rollback included only the generations that the named one feeds.

**Fix.** From cluster version 3 it is refused, and names the newer generation whose rollback undoes the load in both. If that generation has no restorable version, the older one may still be repaired alone.

**Test.** `DataChangeTargetTest.rollbackLeavesNoGenerationOnTheUndoneLoad`, which first expected both generations to change and now expects the refusal. `DataVersionTest` expected the warning.

**Cost.** A script that rolls back each generation in turn must name only the newest.

**Rejected.** Rolling back the newer generation implicitly: the caller may lack its role, and a script that follows the old warning would go back twice.
