# A batch read of aggregates blocked all other requests

**Found by** an independent test of aggregates at their limits.

**How it showed.** One read of 4,000 keys with 2,000 events each stopped other sources for up to 46 s.

**Cause.** Only one key had a limit on scanned events. A loop ran all frames of the call, and their repeats, one after the other.

**Fix.** A request may make 8 million updates, and then fails with `LIMIT_EXCEEDED`. Costly requests take turns, with pauses in which the loop serves the others, and are dropped after a second, or after scanning for 0.25 s. Builds of summaries pause for twice as long as they ran. A limit for each request alone was tried first and still gave a gap of 18 s, because the client sends a call as many frames. Turns by the count of updates alone gave 4 s, and 15 s for writes: uncompiled scans were three times slower than assumed, and the summaries that the read had asked for kept the shard loops busy.

**Test.** `AggregateBudgetTest`.

**Cost.** Others can still wait for one such request, about 0.25 s. Reads that all scan much get half of a loop. Those that wait for a pending row are refused instead of postponed.
