# A salvage forgot the last erasure

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** All nodes lost power just after an erasure was `EXECUTED`. After a salvage, a replay brought the erased row back.

**Cause.** The layout was saved only by a timer of one second.

**Fix.** A node answers a status request, from which that state is derived, only once it has saved a layout with its newest erasure.

**Test.** `SavedLayoutTest.executedErasureIsSaved`.

**Cost.** The first status after an erasure or a start waits for one sync.
