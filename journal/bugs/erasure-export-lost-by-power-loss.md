# A power loss undid an export of erasures

**Found by** an independent tester of backups, restores and salvages.

**How it showed.** After `erasures export` had exited 0 and the machine lost power, the file was the previous export, and a restore served an erased customer.

**Cause.** The directory was not synced after the rename. `Authority.writePrivateFile`, which saves token keys and revocations, had the same omission.

**Fix.** `writePrivateFile` syncs the directory, and the export uses it.

**Test.** `SalvageLossEndToEndTest.exportSyncsItsDirectory`.

**Cost.** One sync.
