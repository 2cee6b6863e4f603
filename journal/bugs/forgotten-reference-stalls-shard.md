# A shard took no more writes after its reference clock had gone

**Found by** simulator seed 29, once it suspended machines.

**Symptom.** A primary was paused for 11 s with a scheduled entry in flight, and the reference clock changed meanwhile. The primary never applied that entry.

**Cause.** A node forgets the interval of a reference after 10 s without use. The decision then replaced the entry's interval by an empty one, for which no sample could come. By the code, a restart of that registry node had the same effect in 0.2.0.

**Fix.** A replica keeps its interval unless the node has a known one.

**Test.** `EntryVisibilityTest.lateDecisionIsAppliedAlthoughItsReferenceClockIsGone`.

**Cost.** None.
