# An outage of the registry during a reshard's seal stops the keyspace's writes

**Open.** Found by an independent test of resharding.

**Cause.** Only the registry ends a seal. The old primaries cannot resume alone, because it may have committed the switch.

**Why the primaries cannot decide.** A registry that crashed before it committed the switch looks to them like one that committed it and crashed before sending it. If they resume, the switch later drops their writes. Nor can they switch by themselves, because the registry may instead have committed the seal's timeout.

**Not attempted.** They would need the lease delegates' promise that the switch is never confirmed, and the registry would have to undo a committed one. That is a new protocol, with its own model.

**Test.** `ReshardProgressTest.writesContinueIfTheRegistryFailsDuringTheSeal`, expected to fail.
