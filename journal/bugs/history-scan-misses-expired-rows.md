# A late scan turned expired rows into `NOT_FOUND`

**Found by** an independent test of the history.

**Symptom.** The history node was down during a replace load. Rows that expired before its scan were `NOT_FOUND` for labels at which reads had returned them.

**Cause.** A segment starts at the switch, but its rows come from a later scan. Only the bridging of a gap asked whether rows may have expired in between.

**Fix.** One check, `KeyTimeline.mayLackExpiredRows`, serves both cases, and events too. It is applied when the history is read, so it also corrects the histories of 0.4.0.
For a source without events it no longer uses the view's staleness bound: a row that was `STALE` at the label and expired before the scan is no evidence for `NOT_FOUND` either, and a request view would put its default there.

**Test.** `KeyTimelineTest.aLateScanProvesNoAbsenceUnderARetention`.

**Cost.** Under a retention, a key without a row is `INCOMPLETE` in a gap or scan, except in its last 5 s, for which stores keep expired rows.
