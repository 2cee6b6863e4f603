# A history that 0.4.0 began still guesses expiries

**Open.** The fix of [expired-input-trains-as-default](expired-input-trains-as-default.md) does not reach such a history.

**Found by** an independent test of upgraded histories.

**Symptom.** A row was served as `STALE` after the upgrade. Once the retention was shortened, training gave that label the request view's default. Without a change of the retention, labels just after an expiry are `INCOMPLETE`.

**Cause.** `ShardFollower` resumes the open segments of 0.4.0, whose `hasRemovals` is false. For those, `KeyTimeline.resolveExpiry` estimates the removal from the newest retention.

**Suggested fix.** At the first start, replace each such segment with a new, scanned one. Labels before the upgrade also need the earlier retention, or must be `INCOMPLETE`. Not tried, for lack of time.

**Test.** `KeyTimelineTest.shortenedRetentionProvesNoEarlierAbsenceInASegmentWithoutRemovals`, expected to fail. It shows the wrong estimate, which `withoutRecordedRemovalsAnExpiredRowIsUnknownUntilItsScanIsOver` asserts for an unchanged retention, so a fix must tell the two apart. No test covers the resumed segment.
