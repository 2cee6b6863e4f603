# The upgrade from 0.1.0 lost acknowledged changes

**Found by** an independent tester of upgrades.

**Symptom.** A manifest was admitted under 0.1.0 before its source had rows. After the upgrade the admission was gone, and with it later promotions, checkpoints and a source generation.

**Cause.** The log holds requests, and 0.2.0 decided them again with its new gate `Gates.checkFirstRows`. Every later epoch was lower by one, so each entry that named an epoch missed.

**Fix.** Entries of 0.1.0 run under that release's rules (`CatalogEditor.hasRelease1Rules`), and leave the newer fields of a source's progress as a snapshot of 0.1.0 does.
The first leader raises such a directory straight to version 3.

A log that 0.2.0 has continued must keep the outcomes that 0.2.0 gave it, because its later entries depend on them. A node cannot look ahead in the log, so `RegistryState` keeps
the entries of 0.1.0 and the state before them, and applies them again as 0.2.0 did when it meets an `Initialize` of version 2.

**Test.** `LogReplayTest` replays about 33,000 entries that both releases recorded (`tools/replay`). Without the version branches, 20 of the 161 logs of 0.1.0 had another outcome. With `checkFirstRows` disabled for every version, 20 of its 482 tests failed.

**Cost.** 2 MB of fixtures, and a version branch for every later change of a rule. What an upgrade to 0.2.0 has already changed stays changed.
Logging outcomes instead of requests was rejected: voters of 0.2.0 cannot read them, so the old rules are needed anyway.
