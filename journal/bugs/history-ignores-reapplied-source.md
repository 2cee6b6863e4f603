# Labels of a source that was applied again were `INCOMPLETE`

**Found by** an independent test of the history.

**Cause.** `training-set` and `skew` used one recorded generation for each definition, and preferred the manifest's number even after its retirement.

**Fix.** `EqualSources` chooses for each label or read among the generations with that definition which were readable at its time.

**Test.** `SourceTimelineTest.eachTimeGetsTheGenerationThatWasReadableThen`.
