# Bug: hot-row-fails-reads-during-pause

**Found by** one benchmark run at 700,000 vectors/s, in which 20% of the reads failed while a hot written row's primary was paused ([scheduled-visibility.md](../scheduled-visibility.md)).

**Not reproduced.** `InFlightRowsTest` pauses the primary of a continuously written row after each frame of a commit, and `ScheduledVisibilityTest` does so on 12 nodes; no read fails in either.
An independent tester saw none in 51 pauses at up to 200,000 vectors/s. The original rate was not tried, because no idle machine was available.
