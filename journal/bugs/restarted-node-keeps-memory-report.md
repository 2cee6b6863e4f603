# A restarted node was judged by the memory of its previous process

**Found by** the simulator, in the seeds of `simulator-seeds-of-0.2.0.md`.

**How it showed.** An apply or a replace load was refused for a node that had been full before its restart.

**Cause.** The leader kept a node's last memory report until the first heartbeat of its next process.

**Fix.** A registration clears the report.

**Test.** `TableMemoryTest.restartedNodeIsNotJudgedByTheMemoryOfItsPreviousProcess`.

**Cost.** None.
