# Voters that return after `shard recover` delete the only copies of the lost writes

**Open.** Reproduced by an independent test of known limits.

**Cause.** A replica that may have diverged is replaced by an empty one once the new primary reaches it.

**Not attempted.** The shards of a node share their log files, so the replica cannot be moved aside; it would need a checkpoint of its own. That copy must also obey later erasures and the limits of the disk.
Writing its rows into the recovered shard would revive those that a replace load has deleted since.

**Test.** `ForcedRecoveryTest.returningVotersKeepTheRowsThatTheRecoveryLost`, expected to fail.
