# Replacing a writer session by pushes leaves a false gap (open)

**Found by** an independent test of clients and connectors. Release 0.4.0 has it too.

**Symptom.** Pushes began while a session still ran. Closing the session made the windows `INCOMPLETE` from the last load to the first push, although the session had covered that time.

**Cause.** Under a finite `max_lag`, the gate compares the start of the pushes with the snapshot. The periods of closed inputs count only for inputs that state no start.

**Open.** No fix was built. Letting a closed period cover any input's gap is a few lines, but would also hide a real outage of a second producer that ran beside the closed one. The refusal is safe, and `source declare-complete` ends it.

**Test.** `EventSourceTest.pushesThatContinueASessionLeaveNoGapUnderAFiniteMaxLag` is expected to fail.
