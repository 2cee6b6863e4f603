# Some wrong connector settings go unnoticed (partly open)

**Found by** the project itself, from [captured events](../change-streams.md).

**Symptom.** Without a schema, bytes under `binary.handling.mode=hex` were read as Base64, and served as other bytes.

**Cause.** Only a schema of the type `string` made the node suspect that mode.

**Fix.** Text of only hexadecimal digits stops the node without a schema too. Real Base64 looks so in 1 of 256 values of three bytes, so a text of under 16 digits passes once an event has shown other characters. Checkpoints keep that.

**Open.** The settings that the manual lists as undetectable give the same records as a right setting does for another table, so no rule can stop at only the wrong one.
A whole event without a schema does show `replace.null.with.default=true`, but not whether any column has a default. Stopping there would refuse every such connector that has its default settings.

**Test.** `ChangeStreamTest.hexadecimalBytesWithoutASchemaStopTheNode` and `shortBytesThatLookHexadecimalPassOnceAnEventHasShownBase64`. `decimalInBase64WithoutASchemaIsNotServedAsText` is expected to fail.

**Cost.** A stream without schemas stops if its first bytes look hexadecimal. `--accept-base64-bytes` passes that record.
