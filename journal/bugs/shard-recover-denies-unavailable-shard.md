# `shard recover` said that an unavailable shard needs no recovery

**Found by** an independent tester of the operator's tools.

**How it showed.** With three of four store nodes down, `status` counted shards as unavailable, for which the command answered "needs no recovery".

**Cause.** The refusal is right, because the live primary holds every acknowledged write. Its text ignored whether the shard has a majority.

**Fix.** The text and `status` use one condition, and the refusal names the nodes to start. Its code and the state machine's rules are unchanged.

**Test.** `RosterChangeTest.refusedRecoveryOfAShardWithoutAMajorityNamesTheRemedy`. On real processes, four of eight shards got this refusal, and four became available once the nodes were started with empty directories.

**Cost.** None.
