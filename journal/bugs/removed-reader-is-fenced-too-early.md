# A delegate renews the reader lease of a node that the leader has cleared

**Found by** an independent test of the lease delegates.

**How it showed.** A cache that was removed from its shard and then cut off served an overwritten value for some tenths of a second.

**Cause.** The leader cleared a failed reader on reports of the epoch of its departure. A delegate refuses a reader lease only once it has seen the failure, which is later if the process left the roster while it was live.

**Fix.** `ReaderFencer` needs reports of an epoch at which it has seen the process both departed and failed.

**Test.** `EpochFenceTest.readerThatFailsAfterItsRemovalIsClearedOnlyOnReportsOfItsFailure`. `DelegateModel` now removes live readers, and finds the old rule as the mutation `EARLY_FENCE_ACCEPTS_REPORTS_OF_THE_REMOVAL`.

**Cost.** None in the usual case, where both are one epoch. A new leader needs reports of the epoch of its takeover.
