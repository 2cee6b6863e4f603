# A steady stream of erasures kept a reshard from ending

**Found by** an independent test of resharding under mixed load.

**Symptom.** With one erasure a second and sweeps of 6 s, a reshard that needs 5 s was still copying after 60 s.

**Cause.** A shard was ready for the seal only after the cluster's newest erasure, and the registry refused new ones only from the seal on.

**Fix.** Shards also report that they wait for nothing but an erasure. If another erasure arrives while all do, the registry refuses further ones for that keyspace's entities as retryable, until the reshard ends. It admits them again if a shard is not ready for 10 s.

**Rejected.** Carrying unfinished erasures over the switch: a row that the old shard has removed could return from the new one.

**Test.** `ReshardProgressTest.reshardEndsAlthoughErasuresArriveFasterThanSweepsEnd`.

**Cost.** Erasures then wait for up to two sweeps. `ReshardReady` and the stored `Reshard` each gain a flag.
