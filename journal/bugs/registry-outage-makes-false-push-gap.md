# An outage of the registry made a gap

**Found by** an independent test of the gate.

**Symptom.** A producer that never paused had a gap afterwards, and its aggregates were `INCOMPLETE`.

**Cause.** Each shard kept only its last 16 intervals of activity.

**Fix.** A replica drops only what the registry has committed. The leader tells every node that time once a minute, after a poll that all primaries have answered.

**Test.** `PushActivityTest` and `ShardTableTest`.

**Cost.** One status request per node and minute. During an outage, 16 bytes and their object per `max_lag`, shard and source at most.
