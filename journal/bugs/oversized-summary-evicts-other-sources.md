# A summary that could not fit evicted those of other sources

**Found by** an independent test of the limit on summaries. 0.4.0 fails that test too.

**How it showed.** On a 1 GiB store, a client kept reading one key with 600,000 distinct values. A third to a half of the reads of another source's large keys were `UNAVAILABLE`, for 10 to 18 s at a time.

**Cause.** Each read restarted the build that exceeded the hard limit, and each denial evicted even required summaries, although no eviction could make enough room.
Their marks of use did not protect them: the ordinary eviction, which cannot remove them, cleared those marks on each tick of the build.

**Fix.** Only a pass that may remove a summary clears its mark, so one that was read since the last denial stays. Denied builds back off from 50 ms to 30 s.
A summary that alone exceeds the limit waits 30 s at once, and causes no eviction for an hour. The error says that the summary may not fit.

**Test.** `AggregateReadsTest`: `summaryThatCannotFitEvictsNoRequiredSummary`, `deniedSummaryEvictsNoneThatIsReadAndIsRebuiltWithABackoff`, and for the opposite direction `deniedSummaryThatFitsEvictsUnreadOnes` and `oversizedKeyIsSummarizedAfterItHasShrunk`.
On a real 1 GiB store beside a key with 900,000 values, 3 of 41 reads of other large keys failed before, and the median took 778 ms. Afterwards none of 338 failed, at 23 ms.

**Cost.** A key that has shrunk can wait 30 s for its summary. A summary between the limit and the hard limit gets only room that is free. A key's size is unknown until a build has had that much room, so unread summaries can still be evicted for it once.
