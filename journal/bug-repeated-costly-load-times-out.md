# A repeated load of a source with very costly expressions can time out (open)

**Found by** a developer, in the code, while fixing [the same for restores](bug-restore-times-out-on-costly-views.md). Not seen on real processes.

**Cause.** The rows of an interrupted load are acknowledged at once, so the window grows. A message of new rows can then take over 30 s, and its smaller repeats wait behind it.
The load ends with `OUTCOME_UNKNOWN`. No row is lost, and the store completes the message.

**Why it is open.** The restore's fix ends such a message after 5 s. A repeat skips only stored rows, and a load may hold superseded ones, so a client that
never splits a message could fail where it succeeds now. That was not tested.

**Test.** `EntryProducerTest.costlyLoadThatOutlastsItsAttemptDoesNotBlockTheRepeat`, expected to fail.
