# Reads of a route that has just moved wait for a registry election

**Fixed** with [lease delegates](../lease-delegates.md). A change is acknowledged only once a delegate holds it, and nodes fetch it from there. `LeaderLossAfterChangeTest` passes. The rest describes the open bug.

**Found by** an independent tester of the core.

**How it shows.** If the leader is paused within about 10 ms of the reply to `promote VIEW@N`, reads of the moved route take 1.0 to 1.8 s. One failed at its 2 s deadline under load.

**Cause.** Only some store nodes got the new epoch. A client that has learned the new route sends it to nodes that do not know it, and they learn it only from the next leader. The client's test shows this state; the real runs were not traced.

**Why it is open.** Neither option was built. A client that fell back to the earlier route would return the old generation after the new one. A registry that waited for every store node before its reply would only move the window before the reply.

**Test.** `RevocationTest.readOfAMovedRouteContinuesAtNodesThatLackItsEpoch`, expected to fail.

**A third option, not built.** A follower could send its applied changes with a witness grant. But a store node's image advances only together with a lease on it, and it asks witnesses only after 375 ms, so reads would still wait.

**A second cause.** The client that made a change requires its epoch for all later reads, even of other deployments, and gets the reply before any store node has that epoch. In the simulator its reads stalled if the leader was paused 0 to 3 ms after the commit, and not from 4 to 11 ms. The tester's script promotes and reads through one gateway, so this probably explains its runs.
The client could return the reply only once its metadata node has the epoch, by a `ResolveRoutes` without keys. That was not built. `LeaderLossAfterChangeTest` is expected to fail.
