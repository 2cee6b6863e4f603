# Bug: fenced-token-accepted-after-eviction

**Found by** an independent tester of writer sessions.

**Symptom.** A replaced session could write again after 256 other names had evicted its own. A token that was never issued was accepted too.

**Cause.** A primary refused only tokens below the name's newest, and took 0 for an unknown name.

**Fix.** The token must equal the name's. A primary renews its image first if the token is above its epoch. This also fences the writers that a restored catalog does not know (`restore-unfences-later-writer`).

**Test.** `ReplacedSessionTest.sessionStaysFencedAfterItsWriterIsEvicted`, `UnknownWriterTest`.

**Cost.** None.
