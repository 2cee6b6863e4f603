# `close()` lost logged reads

**Found by** an independent test of feature logs.

**Symptom.** A job that read 2,000 vectors and closed its client had no record in about half of its runs, and no count of dropped vectors.

**Cause.** A batch that was being encoded was sent after the connections had closed.

**Fix.** `close()` waits until a store node has answered for every batch, and also reports a pending count of dropped vectors.

**Test.** `HistoryScenario.readAndClose`.
