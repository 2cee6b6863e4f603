# `log get` showed the year -290308

**Found by** an independent test of feature logs.

**Symptom.** A request feature that was served without an event time had one in the log.

**Cause.** The marker for no event time was formatted as a time.

**Fix.** It becomes null, as in a reply.

**Test.** `LogJoinTest.rowWithoutAnEventTimeIsDescribedWithoutOne`.
