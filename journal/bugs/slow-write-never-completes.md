# A write whose every attempt took over 5 s never completed

**Found by** the simulator, in seed 50120144 of release 0.2.0.

**How it showed.** A write ended as `OUTCOME_UNKNOWN` long after the last fault. In the trace, its primary saved three of its attempts, and answered each after 10 to 12 s, from the queue of a costly source.

**Cause.** The client gave each attempt 5 s and ignored later replies. Each repeat also lengthened the queue.

**Fix.** After a timeout, the next attempt of that shard gets twice the time, up to 15 s. A success resets it.

**Test.** `WriteTest.writeCompletesAlthoughEveryReplyOutlastsTheFirstAttempt`. The seed itself has diverged.

**Cost.** A second lost attempt is repeated after 10 s instead of 5 s. A change of primary or a closed connection still repeats it at once.
