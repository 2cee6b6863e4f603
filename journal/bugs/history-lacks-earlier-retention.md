# A history of 0.4.0 lacked the retentions before the newest

**Found by** the fix of [upgraded-history-guesses-expiries](upgraded-history-guesses-expiries.md), as its limit.

**Symptom.** A retention was shortened under 0.4.0. A row that had been served as `STALE` before that counted as `NOT_FOUND` in training.

**Cause.** That release recorded no removals, and its index kept only the newest retention, from which they are estimated.

**Fix.** The first guess was that nothing stored tells of the change, but the registry's audit log does. A node that takes over such an index reads the former retentions from it, so those labels are `INCOMPLETE`.

**Open** if the audit log, which keeps 10,000 changes, has dropped the entry, or no node of this release has run. That cannot be told from an unchanged retention. Refusing both would make every expired row of such a history `INCOMPLETE`, which for a source of sessions is most labels.

**Test.** `SourceCatalogTest.auditLogGivesTheRetentionsThatAnIndexLacks`. `KeyTimelineTest.retentionThatWasShortenedBeforeTheUpgradeProvesNoEarlierAbsence` is expected to fail.

**Cost.** One query for each source with a retention, at the node's first start.
