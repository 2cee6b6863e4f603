# Registry nodes of two releases saved different refusals

**Found by** a review of [the fix for `shard recover`'s message](shard-recover-denies-unavailable-shard.md). No release has the bug.

**Cause.** The text changed at every cluster version. The error code and the image do not depend on it, but each node saves it under the idempotency key. A retry at a leader of the other release would get another text, and the saved replies would differ in size.

**Fix.** The new text applies from cluster version 3.

**Test.** `RosterChangeTest.refusedRecoveryKeepsItsTextAtClusterVersion2`.

**Cost.** The misleading message stays until `cluster upgrade`.
