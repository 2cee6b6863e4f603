# A new key with an old created time passes for one of the initial load (open)

**Found by** the developer of [the fix for pushed keys](bug-pushed-keys-count-as-initial-load.md).

**Symptom.** A key that only the newer generation receives is not missed if it is dated up to the older one's newest row at the `apply`, and its `_created_time` or Kafka timestamp precedes the initial load's seal, or a replace load adds it.

**Cause.** A stored row does not say which write saved it.

**Fix.** None. It needs a mark in the row format, which was not attempted.

**Test.** `TableComparisonTest.addedKeyThatStatesACreatedTimeBeforeTheInitialLoadIsMissed`, expected to fail.
