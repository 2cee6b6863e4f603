# A paced copy takes long on a slow link

**Found by** an independent review of changed tests.

**How it showed.** In `SaturatedLinkTest`, with 12,000 rows and links of 500 kB/s, one seed:

| Copy | Before | After |
|---|---|---|
| Catch-up | 75 s, and its donor was excluded as a slow node | 40 s, no exclusion |
| Reshard | Unfinished after 150 s | 85 s |

On real processes at 50 Mbit/s, a drain had taken 42 s instead of 21 s, beside twice the writes. That run was not repeated.

| Cause | Fix |
|---|---|
| Two thirds of a reshard's imports were retransmissions of queued ones. | Their timeout grows with the time that the node's backlog needs on the link, up to 4 s. |
| An old entry of 260 kB held the link for 0.5 s, which reset the rate of copies to its minimum each time. | Such an entry travels in paced fragments, from cluster version 3 on. |
| Copies aimed at the delay from which a node reports its network as slow. | They aim at half of it. |

**Failed attempt.** Exponential back-off of imports gave 95 s, and also delayed retransmissions on fast links.

**Tests.** `SaturatedLinkTest.catchUpWithALargeLoadEndsWithinAMinute`, `reshardOfALargeLoadIsNotStarvedByItsRetransmissions` and `FragmentAssemblerTest`.

**Cost.** One peer message. On a slow link, a lost import is repeated later.

**Open.** `reshardOfALargeLoadEndsWithinAMinute` is still expected to fail. In that minute 32 MB of rows must be sent to new primaries and replicated twice, which is 88 MB, beside 13 MB of writes and 12 MB of reads.
That is 94% of the four links, which a copy that yields to writes cannot reach. It would need imports without their derived columns. That is speed work: no promise bounds the duration of a copy.
