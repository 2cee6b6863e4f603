# A new key with an old created time passes for one of the initial load

**Closed** by [the comparison without memory](../memoryless-comparison.md), and tested by `FirstSnapshotTest`. The rest describes release 0.3.0.

**Found by** the developer of [the fix for pushed keys](pushed-keys-count-as-initial-load.md).

**Symptom.** A key that only the newer generation receives is not missed if it is dated up to the older one's newest row at the `apply`, and its `_created_time` or Kafka timestamp precedes the initial load's seal, or a replace load adds it.

**Cause.** A stored row does not say which write saved it.

**Fix.** A primary's first scan collects the old keys that only the newer generation holds, in a Bloom filter. It goes on collecting during the initial load, the first replace load and a session's backlog. Any other key that appears is required, whatever its times. A new primary collects again, except for the keys that the registry's record of missed rows may refer to.

**Still open.** A key passes for history if its shard gets a new primary before the registry has recorded it, about 7 s after the write, if a session opens for a backlog in that time, or if it is written while the primary collects. The filter grows with its keys. By calculation it takes under 0.1% of new keys for history at 100,000 such keys in a shard, where a fixed 32 KiB took 28%. That share rises again beyond 2 to 4 million such keys on one node. An exact fix needs a mark in the row format. A count of those keys in the registry was rejected by reasoning, as one removed key would hide one added key.

**Failed attempt.** A new primary that collects nothing passes the open test, but counts the initial load's own keys as missed, which failed `keyThatIsCreatedAfterTheInitialLoadIsMissedAlsoAtANewPrimary`. Every failover would then block these rollbacks.

**Test.** `TableComparisonTest.addedKeysAreMissedBesideManyKeysOfTheInitialLoad` and `TableComparisonTest.addedKeyThatStatesACreatedTimeBeforeTheInitialLoadIsMissed`. `addedKeyThatTheRegistryHasNotRecordedIsMissedAtANewPrimary` is expected to fail.

**Cost.** 32 KiB of heap for each shard and pair of generations with such keys, and up to 16 MiB more for a node. After a failover during such a lag, the initial load's later keys count as missed too, until a replace load.
