# Bug: replaced-session-writes-at-cut-primary

**Found by** an independent tester of writer sessions.

**Symptom.** A primary that was cut off from the registry saved a replaced session's writes for most of a second.

**Cause.** It checked tokens against its own image until its successor took over.

**Fix.** The reply also waits for that successor to establish its term, or else for the fence time, after which the old primary has no lease. See [the same bug without a fault](replaced-session-still-writes.md).

**Test.** `ReplacedSessionTest.sessionIsFencedAtAPrimaryThatIsCutFromTheRegistry`.

**Cost.** While a shard of the keyspace has no reachable primary, replacing a session takes up to 3.1 s.
