# The upgrade to 0.4.1

**Problem.** The fixes of this release add stored fields and change messages between nodes. Nodes refuse unknown fields, because dropping one would change a command or lose state.

| Option | Verdict |
|---|---|
| Roll, and omit the new fields until `cluster upgrade` | Rejected by reasoning; it was not built. A row of a Debezium snapshot gets a new flag, and a record after a truncation another tie value. A replay must write equal bytes, so neither can depend on the cluster version, and a store node of 0.4.0 does not know that flag. The fixes of the lease delegates would also have to run beside the old protocol, and no rule may branch by version. |
| **Stop the cluster once** | Chosen. Nodes speak only wire version 4, so each release refuses the other's nodes and names both versions. |

Ports for clients also accept version 3, so programs of 0.4.0 keep working. Clients ignore unknown fields of replies, but not unknown enum values: an independent test found that one new state of a watch broke `status` for them.
A client of 0.4.1 refuses a cluster of 0.4.0, which could not give it the fence on the active model.

**Migration.** The log of 0.4.0 holds outcomes, and its records decode with a default in each new field. So an `UpgradeStep` edits objects in the leader's first transaction, and followers apply the result like any other. Unlike the conversion from 0.3.0, it need not be deterministic. A backup runs the same steps when it is decoded.

**The fixture** takes 0.4 MB. Three things differ from the earlier ones:

- A correction of a future row waits for that row's time, so the row is 15 s ahead instead of 4 minutes.
- A push loses its tie with a Kafka record. So the test can no longer tell a replay from a resumption by that key.
- The registry records the history's absolute path. The test runs `node remove history` before it starts a node on the extracted copy.

A watch lasts at most 7 days, and the archive is two years old. So the fixture shows that a running watch opens and ends, not that it goes on counting.
