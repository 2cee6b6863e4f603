# `status` did not name a view whose dialect turns a null into a value

**Found by** the project itself, which listed it as a limit; an independent test reproduced it.

**Symptom.** After the upgrade, a view of 0.2.0 served true for a null column named `type`, without a warning.

**Cause.** A generation keeps its dialect, because its values never change.

**Fix.** The values cannot be corrected, so `status` names the generation, its features and the remedy. It checks only features that name such a column; checking every expression in each status call would cost seconds. The other differences of dialects, and aggregates, are still shown only by `plan`.

**Test.** `DefinitionTest.statusNamesAGenerationWhoseDialectTurnsANullIntoAValue`.

**Cost.** A type check of those features in each status call.
