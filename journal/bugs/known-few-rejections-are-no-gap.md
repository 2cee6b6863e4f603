# Up to 50 records that a wrong option rejected stayed lost

**Found by** the project itself, which listed it as a limit; an independent test reproduced it.

**Symptom.** After a restart with `--epoch-unit ms`, all 40 keys kept their old values, and the gate passed.

**Cause.** The checkpoint passes rejected records, and nothing remembered them.

**Fix.** The resume state keeps each partition's first rejected offset and the decoding options. A start under other options reads again from there. While the options stay the same, up to 50 rejections are still no gap: one bad record of a quiet topic would otherwise close the gate.

**Test.** `StatedIntervalTest.rejectedRecordsAreReadAgainOnceTheDecodingOptionsChange`.

**Cost.** A replay after a change of those options.
