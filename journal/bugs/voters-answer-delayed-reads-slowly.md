# Without a delayed replica, reads were slow and were shed

**Found by** a review of the design, and again by simulator seed 163, in which drains and a lasting cut left no node for replicas.

**Cause.** A voter withheld every reply for 0.6 s. The client took that for a standing queue, and refused reads as `OVERLOADED`.

**Fix.** A voter keeps the keys of the entries that are not visible yet, and withholds a reply only until its rows are visible. It marks the reply, and the client does not count that time as queueing.
The seed then still failed: the reply's cluster time was 0.55 s old, too old to judge a row near its staleness bound, so the client repeated the read until its timeout. The voter now advances that time.

**Test.** `DelayedReplicaTest.withoutAnyReplicaVotersWithholdOnlyTheRowsThatAreNotVisibleYet`. It replaces a test that required 0.6 s for any row.

**Limit.** A row that was just written still takes up to 0.6 s, and the first such reads took 0.94 s, probably because the client suspects a silent node.
