# An outage of the registry during a reshard's seal stops the keyspace's writes

**Open.** Found by an independent test of resharding.

**Cause.** Only the registry ends a seal. The old primaries cannot resume alone, because it may have committed the switch.

**Not attempted.** They would need the lease delegates' promise that the switch is never confirmed, and the registry would have to undo a committed one. That is a new protocol, with its own model.

**Test.** `ReshardProgressTest.writesContinueIfTheRegistryFailsDuringTheSeal`, expected to fail.
