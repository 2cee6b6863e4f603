# Bug: replaced-session-still-writes

**Found by** an independent tester of writer sessions.

**Symptom.** A session that another process had replaced still saved rows after the new session had opened.

**Cause.** The registry replied before the primaries had the new token. They learn of it with their next lease, up to 250 ms later.

**Fix.** `WriterFence` delays the reply to an open of a known name, and to a close with token 0, until each shard's established primary reports that epoch. A primary also checks the token again when a queued write enters an entry.

**Test.** `ReplacedSessionTest.sessionIsFencedOnceItsSuccessorHasOpened`, `sessionIsFencedOnceAnOperatorHasClosedIt`, `SessionFenceTest`.

**Cost.** Such a call waits for one lease renewal of every primary. The first open of a name, and a session's own close, do not.
