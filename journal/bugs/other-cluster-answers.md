# A client used another cluster at a known address

**Found by** an independent tester of the clients.

**Symptom.** After a cluster was replaced by another on the same ports, clients returned the new one's values and had writes acknowledged by it.

**Cause.** Only the subscription compared cluster ids. Every other connection sent reads and writes at once.

**Fix.** Each connection begins with `ExpectCluster`, and a node of another cluster refuses what follows, with epoch 0. The client then tries other replicas, and its subscription still reports CONFLICT. A greeting from the node was rejected: the client would either wait a round trip, or leave its rows in the other cluster.

**Test.** `ConnectionTest.nodeOfAnotherClusterAnswersNoRead` and `ForeignClientTest`.

**Cost.** One small frame per connection, and a field in `Update`. Nodes of 0.2.0 do not know the frame, so it is sent only from cluster version 3 on, and only by clients of 0.3.0.
