# A token for one generation cancelled the load of another

**Found by** an independent tester of the roles.

**Symptom.** `writer:prep@1` began a replace, which cancelled the running load of `prep@2`.

**Cause.** A source name has one data change at a time, and a new one cancelled it, although the role was checked only for the new one's generation.
Memory reservations were keyed by the name too.

**Fix.** From cluster version 3, only an admin's change cancels that of another generation. Others are refused with `CONFLICT`. Reservations are keyed
by generation.

**Test.** `DataVersionTest.writerCancelsOnlyALoadOfItsOwnGeneration`.

**Cost.** A token that may write both generations must also abandon the other change first.
