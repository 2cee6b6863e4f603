# A registry node without its term file exited at every start

**Found by** an independent test that damaged each file of a node in turn.

**Symptom.** Without `raft-meta`, the node printed Ratis's `NOT_FORMATTED` and named neither the file nor a remedy. With an empty file it recovered.

**Cause.** Damage was recognized by Ratis's message, which does not name a missing file.

**Fix.** `GroupStorage` reports a log without a term file as damage, so the node moves its data aside and rejoins.

**Test.** `TornWriteTest.missingTermFileIsDamage`.

**Cost.** None.
