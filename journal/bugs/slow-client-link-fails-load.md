# A load failed on a slow link of its client

**Found by** an independent tester of the core.

**Symptom.** A replace load of 13 MB into 6 shards over 2 Mbit/s failed as `OUTCOME_UNKNOWN` after about 35 s, in 3 of 3 tries.

**Cause.** Each shard's window started at its maximum, which together held 30 s of the link. Those messages timed out, and their retries queued behind them.

**Fix.** The window of a load or restore starts at its minimum, and the first reply sizes it.

**Test.** `WriteTest.loadSendsOneMessageToEachShardBeforeTheFirstReply`, which failed before the fix. The tester's load then took 67 s, and sent 15.5 MB.

**Cost.** One round trip for each shard that was idle. Pushes keep their initial window, so one whose transfer takes about half of the write timeout can still time out.
