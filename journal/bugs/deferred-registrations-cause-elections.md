# A restart of most store nodes caused one election after another

**Found by** the simulator, in its first 300 seeds with a lasting cut. It is a regression of the fix in `leader-cut-from-stores.md`, and in no release.

**How it showed.** All store nodes lost power, and one stayed away. The others could not register, and the registry elected a new leader every 2 to 3 s.

**Cause.** A leader registers a node only after it has marked the node's previous process failed. While another node is silent too, it waits 3 s, to report them together.
It did not answer meanwhile, so the nodes turned to the followers, which took that for a failure of the leader. Each new leader began the 3 s again, until every follower was in its back-off.

**Fix.** A leader that can commit answers each queued registration with an `EpochNotice` of epoch 0, which nodes of 0.2.0 also read as an answer. A leader whose disk hangs stays silent.

| Voters | First write, in simulated seconds | Elections | With the fix |
|---|---:|---:|---|
| 3 | 16 | 6 | 4.5 s, none |
| 5 | 46.5 | 15 | 4.5 s, none |

On real processes on a busy machine, all nodes were killed and one store node stayed down. In one run each, the first write followed the registry's start after 24 s without the fix and 19 s with it, and followers started 5 and 2 elections.
Those two began before the first leader had taken over, which this fix does not cover.

**Test.** `LastingFaultTest.restartOfMostStoresCausesNoElection`, the same with five voters, and `registryLeaderWhoseDiskHangsWhileAllStoresRestartIsReplaced`.

**Cost.** One small frame for each attempt to register.

**Rejected.** Followers that ignore registrations: they would never replace a leader whose disk hangs while all store nodes restart.
