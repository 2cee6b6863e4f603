# Up to 50 records that a wrong option rejected stayed lost

**Found by** the project itself, which listed it as a limit; an independent test reproduced it.

**Symptom.** After a restart with `--epoch-unit ms`, all 40 keys kept their old values, and the gate passed.

**Cause.** The checkpoint passes rejected records, and nothing remembered them.

**Fix.** The resume state keeps the last 500 rejected offsets and the decoding options. A start under other options tries those records again, and no others. The first fix read everything from the first rejection on; an independent test showed that it then rejected saved records, stopped and reported a false loss (`changed-option-rereads-valid-records`). While the options stay the same, up to 50 rejections are still no gap: one bad record of a quiet topic would otherwise close the gate.

**Test.** `StatedIntervalTest.rejectedRecordsAreReadAgainOnceTheDecodingOptionsChange` and `savedRecordsAreNotReadAgainAfterAnOldRejection`.

**Cost.** Up to 15 kB in each checkpoint.
