# A truncated emoji stopped every registry node

**Found by** an independent tester of the registry.

**Symptom.** After a checkpoint or a refused request with an emoji at UTF-16 index 79 of a name, every voter exited at its next snapshot, and again after each restart.

**Cause.** `GenlockException.formatValue` split the surrogate pair. The text entered a gap, the history or the reply cache, and the CBOR encoder refused it.

**Fix.** `formatValue` replaces a lone surrogate with a space, which keeps the text's length and so the reply cache's evictions. `MessageCodec` encodes any other as U+FFFD, so no text can fail a snapshot or a reply. Requests and logged commands are still encoded strictly, so a caller's text is refused and never stored altered. A lenient encoder for everything was rejected: a YAML escape could then store a definition that differs from its fingerprint.

**Test.** `SurrogateEncodingTest`, and `DefinitionTest.escapedLoneSurrogateIsRefusedAndNotStoredAltered`.

**Cost.** No format changes. One replay differs, by reading: 0.2.0 failed the seal of a load with INTERNAL if its warning quoted such a gap, and that seal now succeeds. The old outcome cannot be kept, because it rests on text that no snapshot can hold.
