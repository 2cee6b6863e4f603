# Reloading an old export opened the gate

**Found by** a seeded test that was written for two untried leads: a reloaded export, and a replace with an older `--as-of`.

**Symptom.** In 10 of 150 histories, a closed gate opened after loads of exports that had all been loaded before. Those that were read had an older export, and then a newer one again.

**Cause.** An older snapshot lowered the newest data time that had arrived. The next reload then counted as new data, and was dated by the delay of a later, slower write.

**Fix.** From cluster version 3 on, `LoadProofs.truncate` keeps those times. A reload of the newest export restores only the progress that its first load had proved.

**Test.** `OldSnapshotContinuityTest`.

**Cost.** If a load with too late a date is undone by a replace, later loads are no progress until they pass that date. `source rollback` undoes the date too.
