# YAML aliases exhausted the heap of the registry

**Found by** an independent tester of limits.

**Symptom.** One `plan` of 1.5 MB ended the registry nodes in turn.

**Cause.** The limit counted the text, and each alias was expanded afterwards.

**Fix.** The first pass over the YAML events measures the text that each alias repeats, nested aliases and scalars included, and adds it to the request's count before anything is built.

**Test.** `CatalogLimitTest.aliasesCountTowardsTheLimitOfTheText`.

**Cost.** None.
