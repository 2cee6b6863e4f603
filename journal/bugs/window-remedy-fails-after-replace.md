# The printed load could not complete a window after a replace load

**Found by** an independent test of aggregates.

**Symptom.** The load was ignored, and the refusal repeated.

**Cause.** The refusal always named a merge load, whose events the served version ignores up to its as-of time.

**Fix.** It names `--mode replace` there, and a merge load whose start cannot take effect warns.

**Test.** `EventSourceTest.longerWindowNamesTheReplaceLoadThatCompletesIt`.

**Cost.** None.
