# A forced recovery took the survivor with the smallest id

**Found by** an independent tester.

**How it showed.** With five voters, two returned with logs of different lengths. `shard recover` chose the older one, and the other then discarded an acknowledged row.

**Cause.** The state machine chose from the roster, which says nothing about the logs of voters outside `durable`.

**Fix.** From cluster version 3 on, the leader asks each live member for a `ReplicaReport` (`SurvivorSurvey`), and the command names the process with the highest term and index. A member that does not answer, or a survivor that restarts meanwhile, makes the command fail as `UNAVAILABLE`. The reply names the survivor, the time of its last write, and the sources that get a gap.

**Test.** `RecoverySurvivorTest.newestLogIsChosen`. There is no case script.

**Cost.** One round of status requests, a new catalog command and new optional fields. Below version 3 the old choice remains.
