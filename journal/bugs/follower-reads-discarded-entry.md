# A follower's disk returned a discarded entry as committed

**Found by.** A review of the staged files. No simulator seed is known to reach it.

**Symptom.** A delayed replica that catches up from a follower's disk could get, and apply, an entry of a former primary that never committed.

**Cause.** A follower commits an entry before it has stored it. The entry's record waits for the sync of its row file, and until then the log on disk still has the entry that it replaces.

**Fix.** `EntryStore.readEntries` follows all earlier appends.

**Test.** `StagedFileTest.discardedEntryIsNotReadWhileItsReplacementWaitsForItsFile`.

**Cost.** During a load, a catch-up read can wait for one more sync.
