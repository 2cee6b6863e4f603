# A truncated emoji in a refusal ended every store node

**Found by** an independent tester of the registry.

**Symptom.** One refused `openWriter` with an emoji in its name ended each node at which the client retried.

**Cause.** The refusal's text had a lone surrogate, and the encoder threw on the protocol loop.

**Fix.** That of [the registry](cut-emoji-stops-registry-for-good.md). An unknown exception on the protocol loop still ends the node, because its state may be half changed.

**Test.** `SurrogateEncodingTest.refusalOfAStoreNodeWithALoneSurrogateIsEncoded`.

**Cost.** None.
