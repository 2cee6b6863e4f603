# Bug: client-subscribes-in-cut-zone

**Found by** [the run on 500 machines](../warm-up-and-lost-cells.md#faults).

**Symptom.** A zone was cut off, and a revoking rollback followed 6 s later. Four of the 1,436 processes outside the zone failed all reads for 5 to 8 s, with "its route could not be resolved". No answer was wrong.

**Probable cause.** `MetadataSubscription.start` replaces a lost metadata node by a random one, and a node that the client has never used counts as healthy. Each choice in the cut zone costs a timeout of 1 s, which grows to 2 and 3 s, and a backoff.
Six such choices in a row last about 14 s, and are expected of two in 1,436 processes. Without a metadata node, a client cannot open the restored manifest. The processes' choices were not logged.

**Fix.** Among the healthiest nodes, the client prefers those outside the zones in which its subscription has failed since it last succeeded. A seed address of unknown zone is not preferred, because all clients of a failed node would then move to it.
The run on 500 machines was not repeated.

**Test.** `ZoneCutTest`.
