# A leader that was elected again kept a memory figure from its earlier term

**Found by** the simulator, in seed 2134 at commit 997f2a2f.

**How it showed.** A replace load was refused with "0 MiB left" on store-5, about 6 s after its memory fault had ended.

**Cause.** Registry-1 was cut off at 21.2 s, when store-5 had reported 30 MB at epoch 175. Registry-2 led from 22.1 s and received the lower figures.
At 27.8 s registry-1 was elected again before it had noticed the change, so it did not clear its figures. Store-5 had just lost power and sent no newer one.
Real processes poll Ratis for the leader, so they can miss a term too.

**Fix.** A registry node records the epoch of each entry of another proposer, and of each installed snapshot. A figure from a process that had not reached that epoch counts as missing.

**Wrong guesses.** A reshard's reservation: none existed. A delayed heartbeat that reached a new leader: a check against the epoch of the takeover left the trace unchanged, because there was no takeover.

**Test.** `LeaseTest.memoryReportFromBeforeTheEpochOfAnotherLeaderIsIgnored`. It was not shown on real processes.

**Cost and limit.** A node that is behind at a failover counts as empty for one more heartbeat; it still enforces its own limit.
If the epoch stayed the same during the other term, the old figure counts until the node's next heartbeat, or its failure.
