# The shards of an unseen reshard were taken for a new keyspace

**Found by** an independent test of the history.

**Symptom.** Labels before a reshard that the node had missed were `NOT_FOUND` for keys that had rows.

**Cause.** A restarted node knew only the keyspaces of its recorded sources. It took any other one for new, and read the logs of its shards as if they had every write.

**Fix.** The index saves the highest keyspace id that the node has seen. For an index of 0.4.0, it is the highest among the streams.

**Test.** `SourceCatalogTest.onlyTheShardsOfANewKeyspaceAreInitialAfterARestart`.
