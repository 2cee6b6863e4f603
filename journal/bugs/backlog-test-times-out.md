# `IngestRoleEndToEndTest` failed on a busy machine

**Found by** a full CI run under a load average of 130, whose log was not available.

**Symptom.** With nine busy loops on its three CPUs, `compressedBacklogThatExceedsTheHeapIsRead` timed out after 60 s, with the node alive. The other three tests passed.

**Cause.** The test limited the time for decompressing and parsing 1.08 GB. A node with the same JVM options needed 16 s of CPU time, advanced in every sample of 4 s, and spent half of its profile in building the padding strings.

**Fix.** The test applies its 60 s to each advance of the checkpoint. Its records, its heap and its final assertions are unchanged, and it still fails if the node exits or stalls.

**Test.** The class passed once with the same nine busy loops. The backlog test took 59 s in that run, so the old limit would have held too.

**Cost.** None.
