# A removed node rejoined and took replicas

**Found by** an independent tester of the operator's tools.

**How it showed.** Three drained nodes exited after `node remove`, were restarted as by systemd, and got whole replica sets back. Stopping them, as the runbook says, left 3 of 6 shards unavailable.

**Cause.** The removal dropped the node with its `draining` flag, so it registered as a new one.

**Fix.** From cluster version 3, a removed id that registers with a directory of this cluster is draining. With an empty directory it is a new node. Refusing it instead would make `cluster up` fail.

**Test.** `RemovedNodeTest`.

**Cost.** Such a node is listed again until it is stopped and removed. To use it, cancel its drain.
