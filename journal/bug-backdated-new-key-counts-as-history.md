# A new key with an old created time passes for one of the initial load (partly open)

**Found by** the developer of [the fix for pushed keys](bug-pushed-keys-count-as-initial-load.md).

**Symptom.** A key that only the newer generation receives is not missed if it is dated up to the older one's newest row at the `apply`, and its `_created_time` or Kafka timestamp precedes the initial load's seal, or a replace load adds it.

**Cause.** A stored row does not say which write saved it.

**Fix.** A primary's first scan collects the old keys that only the newer generation holds, in a Bloom filter. It goes on collecting during the initial load, the first replace load and a session's backlog. Any other key that appears is required, whatever its times. A new primary collects again, except for the keys that the registry's record of missed rows may refer to.

**Still open.** A key passes for history if its shard gets a new primary before the registry has recorded it, about 7 s after the write, if a session opens for a backlog in that time, or if it is written while the primary collects. By calculation, the filter takes 0.5% of new keys for history at 10,000 such keys in a shard, and 28% at 100,000. An exact fix needs a mark in the row format. A count of those keys in the registry was rejected by reasoning, as one removed key would hide one added key.

**Test.** `TableComparisonTest.addedKeyThatStatesACreatedTimeBeforeTheInitialLoadIsMissed`. `addedKeyThatTheRegistryHasNotRecordedIsMissedAtANewPrimary` is expected to fail.

**Cost.** 32 KiB of heap for each shard and pair of generations with such keys. After a failover during such a lag, the initial load's later keys count as missed too, until a replace load.
