# A recent replace load made a salvage impossible

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** All nodes lost power just after a replace load. `salvage` refused, because no layout described the served data version.

**Cause.** The layout was saved only by a timer of one second.

**Fix.** A primary reports its merge only once it has saved a layout with that version (`SavedLayout`), and the switch follows those reports.

**Test.** `SavedLayoutTest.servedDataVersionIsSaved`.

**Cost.** A replace load takes one sync and up to one tick longer.
