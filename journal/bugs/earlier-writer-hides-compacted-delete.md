# A writer that started earlier hid a compacted delete

**Found by** an independent tester of the gate's fixes.

**Symptom.** A late `--start-from` on a compacted topic was a gap. A second writer from offset 0 ended it, although a deleted key was still served.

**Cause.** The [time of compacted deletes](node-before-load-hides-compacted-delete.md) counted only from an input's first writer.

**Fix.** It also counts from a writer that lowers the input's start, up to the end of the gap that this ends. So it adds no gap to a generation that had none.

**Test.** `UnknownStartContinuityTest.earlierWriterKeepsAStartGapWhoseDeletesWereCompacted`.
