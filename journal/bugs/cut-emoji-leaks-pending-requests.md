# A truncated emoji in a refusal leaked a pending request

**Found by** an independent tester of the registry.

**Symptom.** Reads of an unknown manifest id with an emoji got no reply, and 4,096 of them blocked all administrative requests.

**Cause.** `AdminCodec.encodeFailure` threw inside the coordinator's failure handler, so the request was neither answered nor uncounted.

**Fix.** That of [the snapshot](cut-emoji-stops-registry-for-good.md): the encoding of a failure no longer throws.

**Test.** `SurrogateEncodingTest.refusalOfTheRegistryWithALoneSurrogateIsEncoded`.

**Cost.** None.
