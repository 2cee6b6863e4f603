# A slow first fetch disabled `--start-from`

**Found by** `KafkaEndToEndTest.startTimeAppliesAfterAFirstStartThatSavedNothing`, which failed once on a busy machine.

**Symptom.** A first node exited on undecodable records, and the next ignored its start time.

**Cause.** By the code, a first fetch that outlasts the checkpoint interval lets the node save its positions before it has read anything.

**Fix.** A new writer with a backlog saves no periodic checkpoint until a position has moved.

**Test.** That test. It does not force the delay.
