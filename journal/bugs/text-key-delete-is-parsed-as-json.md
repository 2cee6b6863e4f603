# A delete with a text key that starts like JSON deleted another key

**Found by** an independent tester of the Kafka connector.

**Symptom.** The delete of `"acme"`, with its quotes, removed `acme`. That of a GUID in braces was rejected.

**Cause.** `RecordParser.parseKey` chose the encoding by the first character.

**Fix.** `SingleKeyParser` reads a key as text unless it is valid JSON. Where both readings are possible for a string key, the topic's rows decide,
because each has the record key and the field's value. If they do not, the node exits and asks for `--key-format`. A key that is not UTF-8 is
rejected. Always reading text was rejected, because it would silently lose every delete of a producer that serializes keys as JSON.

**Test.** `RecordDecoderTest`, the tests of keys.

**Cost.** A node that meets a quoted key before any row with a record key needs the option.
