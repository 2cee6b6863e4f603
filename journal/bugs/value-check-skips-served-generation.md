# After two added columns, a replace load of only nulls emptied the served generation

**Found by** an independent test of loads.

**Symptom.** A load into `s@3` made a column of `s@1` null without a refusal, because `s@2` was empty.

**Cause.** `ValueCheck` compared only with the newest fed generation.

**Fix.** An empty column is compared with every fed generation, and the warnings use the newest that has rows.

**Test.** `ValueCheckTest.emptyGenerationDoesNotHideAnOlderOneThatTheLoadFeeds`.

**Cost.** A load with an empty column scans each fed generation until it finds a value.
