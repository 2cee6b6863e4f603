# Voters that return after `shard recover` delete the only copies of the lost writes

**Open.** Reproduced by an independent test of known limits.

**Cause.** A replica that may have diverged is replaced by an empty one once the new primary reaches it.

**Not attempted.** The shards of a node share their log files, so the replica cannot be moved aside; it would need a checkpoint of its own. That copy must also obey later erasures and the limits of the disk.
Writing its rows into the recovered shard would revive those that a replace load has deleted since.
A merge through the rules of `MergeInput` would avoid that, but makes writes appear that reads have reported absent since the recovery, which no checker allows yet. Hard links of the directory are no copy, because log segments are recycled in place. Both were only read up, not built.

**Test.** `ForcedRecoveryTest.returningVotersKeepTheRowsThatTheRecoveryLost`, expected to fail.
