# A schema's rules are not applied (open)

**Found by** [a comparison with Confluent's source](kafka-assumptions.md).

**Symptom.** A declared string field that an `ENCRYPT` rule covers is read as its ciphertext.

**Cause.** The node ignores the schema's `ruleSet`.

**Fix.** None, for lack of time. Refusing every such schema would stop topics whose encrypted fields the source does not declare, so the node must match the rules' tags with the fields of each format.

**Test.** `RecordParserTest.encryptedFieldIsNotReadAsItsCiphertext`, expected to fail.
