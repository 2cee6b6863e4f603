# Unchanged files bound to a reverted generation

**Found by** an independent test of definitions in CI.

**Symptom.** After one team reverted a mistake, another's `apply` made a generation over the abandoned definition.

**Cause.** A name without a number meant the highest unretired number.

**Fix.** In definitions it means the generation that was applied last, unless that is retired.

**Test.** `DefinitionTest.bareNameBindsToTheGenerationThatARevertHasMadeCurrent`.

**Cost.** None.
