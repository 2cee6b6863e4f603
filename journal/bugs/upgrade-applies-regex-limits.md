# The upgrade from 0.1.0 turned the values of a large pattern into `TRANSFORM_ERROR`

**Found by** an independent tester of the fix for the step limit.

**Symptom.** A literal pattern of 80 alternatives with a common prefix gave `true` on 0.1.0, and the error for every row afterwards.

**Cause.** 0.2.0 added the limits of `RegexScanner` to dialect 1.

**Fix.** The literal patterns of a view that was [taken over from 0.1.0](known-upgrade-makes-transform-error.md) are limited only by the 12 MiB of the pattern cache. They cannot skip the scanner, because 0.1.0 accepted them without compiling them. Patterns from columns [followed later](upgrade-applies-memory-limit.md).

**Test.** `CostLimitTest.onlyAGenerationOfRelease1KeepsAPatternAboveTheLimits`.

**Cost.** None.
