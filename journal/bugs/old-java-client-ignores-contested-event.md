# The Java client of 0.4.0 reports a contested event as saved (open)

**Found by** an independent test of clients of 0.4.0. That release has it too.

**Symptom.** An event that collides with another key's, and has an earlier `_created_time`, is acknowledged. The later grouping lacks it.

**Cause.** The primary marks the row as [contested](events-merge-in-second-grouping.md), and that client ignores the mark.

**Open.** No fix was built. The later grouping's primary sees the same row if it is the replay of an event that has moved since, so refusing it for old clients would refuse their replays. Only the first grouping, on another shard, can tell.

**Test.** `EventCollisionTest.acknowledgedEventOfAnOldClientIsCounted`, marked as expected to fail. It does not run that client, but writes each grouping's copy and reads only the errors, as that client does for later groupings.
`oldClientGetsARefusalOfAnEventWithALaterCreatedTime` is its control.
