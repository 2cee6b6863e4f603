# The history node ran out of heap in its skew gauges

**Found by** an independent test of feature logs.

**Symptom.** With 1 GiB and a million distinct logged keys in an hour, the node exited with `OutOfMemoryError`, and again about 20 s after each restart.

**Cause.** The sample was limited by its encoded size. A logged row can take 12 bytes there, and several hundred once it is decoded and looked up. `SourceTimeline` did not count its lookups at all.

**Fix.** `ReadSampler` charges 1 KiB for each row and four times the encoded bytes, against an eighth of the heap. A timeline charges each key before it allocates it. It may take a quarter of the node's heap, and half of `training-set`'s.

**Test.** `ReadSamplerTest` and `SourceTimelineTest.lookupsOfAbsentKeysCountAgainstTheHeapLimit`.

**Cost.** Samples of short rows are smaller, and each sampled read is decoded twice. `training-set --history` refuses more than one distinct key per 850 bytes of heap, and names the option that raises it.
