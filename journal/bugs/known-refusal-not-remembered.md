# A refusal by the leader was not remembered

**Found by** an independent tester of the HTTP API.

**Symptom.** A refused `manifest create` took effect when it was repeated under the same key.

**Cause.** The leader refused it before the log, so the reply cache never saw it.

**Fix.** From cluster version 3 on, the leader logs a final refusal of a request that has a key. Erasures and replace loads are excepted, because their refusals can quote keys or rows.

**Test.** `DefinitionTest.repeatedKeyReturnsTheRefusalOfAManifest`.

**Cost.** One log entry for each such refusal.
