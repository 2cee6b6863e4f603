# An archive that no voter could repair blocked its shard for a week

**Found by** the author of the row files, and fixed by an independent tester.

**Symptom.** Rollbacks, erasures, joins and reshards that read the archive waited until its version expired. An erasure also stopped the checkpoints of the whole loop, so the log grew.

**Cause.** A voter without an intact copy stayed silent, so the repair could not tell it from a slow one, and never ended.

**Fix.** Such a voter now says so. Once all others have, in two successive rounds, the primary reports the archive, and the registry ends the rollback window of that version and of those before it.
A voter whose node has another disk, or was removed, is not asked. One that is merely down keeps the version alive.

| Option | Result |
|---|---|
| Expire the version and the earlier ones (chosen) | It adds no state: the shards see an ordinary expiry. The earlier versions were unusable already, because a rollback reads the written rows of every later archive. |
| A version state "lost" | Not built. Every reader of archives would need a case for it, and its intact blocks could still hold erased rows. |
| A command for the operator | Not built. Erasures and joins would wait for a person. It would leave time to fetch the file from a file system snapshot, which the chosen fix does not. |

**Test.** `RowFileFaultTest`: `rollbackToAnArchiveThatNoVoterCanRepairFails`, `erasurePassesAnArchiveThatNoVoterCanRepair`, `archiveIsLostOnlyOnceAStoppedVoterReturnsWithoutItsDisk` and `onlyIntactCopyRepairsBothOtherVoters`.

**Left.** A repair copies a whole archive from one voter. Voters with damage in different blocks are not combined.
