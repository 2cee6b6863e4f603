# An emoji in a definition file failed the parser

**Found by** an independent tester of the registry.

**Symptom.** `plan` and `apply` failed with INTERNAL if a surrogate pair began at the end of a buffer of the YAML reader.

**Cause.** A fault of snakeyaml-engine 3.0.1.

**Fix.** The library is now at 3.2, for all modules. Raising it in `core` alone passed the test but not the real system, whose distribution took the older version from Jackson.

**Test.** `DefinitionParserTest.supplementaryCharactersAreAcceptedAtAnyOffset`.

**Cost.** None.
