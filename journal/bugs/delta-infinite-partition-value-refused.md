# A Delta partition value `inf` was refused

**Found by** an independent test of loads.

**Symptom.** The load failed with `For input string: "inf"`. So did `-inf` and `nan`.

**Cause.** `DeltaReader` parsed floating-point partition values with Java's parser, which accepts only `Infinity` and `NaN`.

**Fix.** It accepts the spellings that CSV files may have (`NumberText.parseNonFinite`).

**Test.** `DeltaReaderTest.partitionValueFollowsTheProtocol`.
