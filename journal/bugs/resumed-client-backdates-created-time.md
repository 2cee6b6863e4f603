# A resumed client backdated created times

**Found by** an independent tester of the core.

**Symptom.** Just after a suspension of 4 s, a gateway's write lost to one of equal event time that another gateway had acknowledged 2 s earlier, in 5 of 5 tries.

**Cause.** Until the next reply to a ping, the client took the suspension for a step of its wall clock, and used its outdated estimate of cluster time.

**Fix.** If the wall clock has jumped forward since the last answered ping was sent, created times wait for the next reply, in the order of their calls.
An asynchronous write is still validated and buffered at once, and its rows are dated before they are sent.

**Rejected.** Trusting the wall clock would date all later rows ahead after a real step.

**Test.** The six cases of `CreatedTimeTest` on suspensions and steps; those on suspensions failed before the fix. On real processes, with a gateway stopped for 4 s and its monotonic clock set back, 2 of 5 writes lost before the fix and none after it.

**Cost.** After a suspension or a forward step, writes wait for the next ping, up to 500 ms. A suspension of under 250 ms is not noticed, like any clock error of that size.
After one of over 5 minutes, an asynchronous or keyed write in that time can still be refused as dated in the future.
