# Paused delegates that were taken for stopped serve overwritten rows

**Found by** a review of the known limits.

**How it showed.** Three paused stores resumed after `shard recover`, while the registry was down. They granted each other leases, and served the old value.

**Cause.** After a pause, a node tried the registry for only 1.2 s before it asked the other delegates.

**Fix.** A process that was paused for longer than a lease grants nothing until it has had a grant of the registry, or of a delegate that was not paused with it. A first version accepted only the registry, so pauses added up (`sequential-pauses-end-reads-in-outage`). No fix exists if delegates keep running behind a cut: they cannot tell that from an outage of the registry.

**Test.** `LeaseDelegateTest.pausedDelegatesThatWereTakenForStoppedGrantNoLeaseWithoutTheRegistry`.

**Cost.** During an outage of the registry, a pause of all delegates at once for over 3 s stops reads until the registry returns. The nodes cannot tell that from this bug.
