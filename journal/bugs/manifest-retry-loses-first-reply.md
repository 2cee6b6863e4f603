# A retry was refused although its first attempt was applied

**Found by** an independent tester of rollouts.

**Symptom.** After their source was retired, `apply` and `manifest create` were refused under the keys with which they had succeeded.

**Cause.** The leader checked the request against the present state before the state machine looked up the key.

**Fix.** Before the leader returns a refusal of its own, it looks up the key. A manifest's reply is rebuilt from the stored manifest.

**Test.** `DefinitionTest.repeatedKeyReturnsAManifestWhoseSourceWasRetiredSince`.

**Cost.** None.
