# A schema's rules are not applied

**Found by** [a comparison with Confluent's source](../kafka-assumptions.md).

**Symptom.** A declared string field that an `ENCRYPT` rule covers is read as its ciphertext.

**Cause.** The node ignores the schema's `ruleSet`.

**Fix.** The node exits, without passing the record, if an enabled rule transforms on read and may reach a declared field. `SchemaRules` matches a field rule's tags with the inline tags of all three formats and with
those of the schema's metadata, as Confluent's source does. Refusing every such schema would stop topics whose encrypted fields the source does not declare.

**Test.** `RecordParserTest.encryptedFieldIsNotReadAsItsCiphertext` and the two tables after it. No real schema registry was run.

**Cost.** A custom rule that transforms on read stops the node whatever its tags are. Conditions change no value, and are still not checked.
