# A long pattern in a column cost far more than its charge

**Found by** a review of [the fix for the patterns of 0.1.0](upgrade-applies-regex-limits.md). No release has the bug.

**Cause.** That fix let `RegexScanner` read up to about 512,000 characters for every view. Each `[:` in a class searches the remaining pattern, so the scan is quadratic, but a refused pattern is charged 64 steps for each character.

**Fix.** The scanner again skips a pattern of over 16,384 characters. A literal pattern of 0.1.0 has at most 4,096.

**Test.** `CostLimitTest.patternAboveTheLengthLimitIsNotScanned`.

**Cost.** None.
