# A repeated load of a source with very costly expressions can time out

**Found by** a developer, in the code, while fixing [the same for restores](restore-times-out-on-costly-views.md). Not seen on real processes.

**Cause.** The rows of an interrupted load are acknowledged at once, so the window grows. A message of new rows can then take over 30 s, and its smaller repeats wait behind it.
The load ends with `OUTCOME_UNKNOWN`. No row is lost, and the store completes the message.

**Fix.** As for a restore, a store ends a costly load's message after 5 s and keeps its saved rows. The client already splits the repeats of a load.

**Test.** `EntryProducerTest.costlyLoadThatOutlastsItsAttemptDoesNotBlockTheRepeat`.

**Cost.** A client of 0.2.0 never splits a message, and a repeat skips only stored rows. By the code, its load now fails if the superseded rows of one message take over 5 s to compute.
