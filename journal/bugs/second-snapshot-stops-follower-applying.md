# A registry follower stopped applying entries after two snapshot installations overlapped

**Found by** an independent tester of the restart gate, on separate processes of a build that preceded the fix.

**How it showed.** The follower acknowledged 22,586 entries, applied none after the installation, and stayed healthy.

**Cause.** The end of the first snapshot's load cleared Ratis's request to load the second.

**Fix.** [An earlier one](installed-snapshot-shortens-log.md): a snapshot is refused while another is loading. [A short window](../ratis-assumptions.md#read-and-not-tested) remains.
A voter now compares its applied index with the leader's commit index, so one that applies nothing for 10 s fails its health check. The leader knows only commit indexes, so `status` does not name it.

**On separate processes.** The tester's script waited for the second installation, which is now refused. With that wait limited to 15 s, it first showed [a bug of the refusal](refused-snapshot-exhausts-leader-heap.md).
In one run after that fix, the follower was unhealthy during the delay, and had the leader's epoch 6 s after it.

**Test.** `GuardedRatisTest.secondSnapshotIsRefusedUntilTheFirstIsLoaded` and `followerThatCommitsEntriesWithoutApplyingThemLags`.

**Cost.** None.
