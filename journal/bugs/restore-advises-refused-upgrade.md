# An unfinished restore advised an upgrade that it refuses

**Found by** a review of the code.

**How it showed.** By the code: at cluster version 2, a repeated restore with a longer `--retention` advises `cluster upgrade`, which is refused until the restore has finished. It was not run.

**Cause.** The message assumed a first attempt, whose refusal leaves the cluster empty.

**Fix.** The message also names the remedy for a later attempt, a new cluster. The upgrade stays refused, because `BeginRestore` records the state that the rules of version 3 need at the finish.

**Test.** None; only the message changed.

**Cost.** None.
