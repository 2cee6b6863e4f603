# An invalid expression replaced that of a served generation

**Found by** an independent tester of the registry.

**Symptom.** `1e - 3` was applied over `1e-3`. After a restart, a store node could not compile it, and the writes of its keyspace hung.

**Cause.** Both texts have one fingerprint, and `CheckedDefinitions` ignored any error of a view whose fingerprint existed.

**Fix.** An error is ignored only if the expressions are the stored ones, character for character. A generation is also compiled from its canonical text, which the fingerprint covers, so one that 0.2.0 has damaged works again without a repair. Ignoring only LIMIT_EXCEEDED was rejected: a limit at one feature hides a syntax error in the next.

**Test.** `DefinitionTest.invalidExpressionWithTheFingerprintOfAGenerationIsRefused` and `ViewTransformTest.generationIsComputedFromTheTextOfItsFingerprint`.

**Cost.** A view above a limit that is newer than its generation can no longer be reformatted. The check runs before the log, so no replay changes.
