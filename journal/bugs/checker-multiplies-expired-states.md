# The checker took minutes on one seed

**Found by** a developer's run of `SimulationTest`, in which seed 49 did not end in 200 s.

**Cause.** One key had about 25 writes that had failed for memory, each of which may take effect at any later time. Each could be the served row, the written row and the newest expired one, and the search kept every combination.
It also processed a state again for each call that it found on the way to it.

**Fix.** The search omits a state if another differs only by having expired less, and covers all its running calls. It queues a state once, and does not record which failed calls preceded it, as nothing asks for that.

**Test.** `StateSearchTest`. On 30 seeds of release 0.2.0, the search reports the same 92 violations with and without the fix. Seed 49 takes 25 s in a new JVM on a busy machine.

**Failed attempts.** With only a cache of each write's revocations, the seed took over 100 s. With a queue without duplicates too, it took over 60 s.

**Cost.** None.
