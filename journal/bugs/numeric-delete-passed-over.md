# The node of an added column passed over `"_delete": 1`

**Found by** an independent tester of the Kafka connector.

**Symptom.** The key was deleted in the old generation, and served in the new one.

**Cause.** The ingester compared the flag with `true`, whereas the encoder converts it as a bool.

**Fix.** Both use `SourceRowEncoder.isDeleteFlagSet`.

**Test.** `RecordDecoderTest.deleteInAnySpellingLacksNoColumn`.

**Cost.** None.
