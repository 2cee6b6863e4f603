# A backlog that was written right after its session opened counted as missed

**Found by** an independent tester of the gate's fixes. It is a regression of [the fix for backdated keys](backdated-new-key-counts-as-history.md).

**Symptom.** A session of a new generation opened and at once wrote old keys that the older generation never had. The rollback was refused. With 6 s between the open and the rows, it passed.

**Cause.** A primary learned of the session only from the next status request, and did not collect the keys written before it. A backlog could also begin and end between two requests.

**Fix.** The registry saves the token of the last session that opened while the generation could receive history, and sends it with each request. When it changes, a primary that has seen uncollected old keys scans and collects again. Keys that the registry has recorded as missed stay missed.

**Test.** `TableComparisonTest.backlogThatPrecedesTheNextRequestIsNotMissedWhereasALaterKeyIs` failed before the fix. `BacklogTokenTest` covers the registry's part.

**Cost.** One more scan in such shards. A backdated key that is pushed just before such a session opens, and that the registry has not recorded yet, passes for history, like one that is pushed during the backlog.
