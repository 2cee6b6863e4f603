# A recovery kept an undone load if its rollback had no record

**Found by** the developer of [two](recover-after-expired-version.md) [fixes](missed-rollback-and-load-serves-undone-load.md), as their remainder.

**Symptom.** A replica missed a rollback and the next load, and was recovered after the restored version had expired too. It served the undone load's row.

**Cause.** Two cases. In the first, the undone version still had its record, but `MergeInput` looked for the rollback, which had none. In the second, the undone version's record was gone too, so the replica looked like one that had missed only ordinary loads. Release 0.2.0 dropped every record.

**Fix.** Only an undone version keeps a record after it expires, so that record alone now makes the merge drop its loaded rows.
For the second case, a source generation holds one number, `maxUntrackedTableId`: the highest version that may have been undone and whose record was dropped. The upgrade sets it to the newest version.
A replica whose version has no record and is not above that number supplies no row of the source. `shard recover` refuses it until `--discard-untracked-rows` is given.
`salvage` meets such a replica only after `--accept-data-loss` or that option. It changes no directory, so it omits the rows and names them.

The number replaces [the summary record](removed-versions-grow-image.md) of versions beyond the limit of 200. Such a replica is now refused, where the summary let it keep its newest written rows.

**Rejected.**
- A record of every undone version for ever: the image grows with each load that has an earlier as-of time.
- Refusing every version without a record: a replica that missed only ordinary loads would lose its rows.
- Keeping the rows after the oldest remaining as-of time: a version that 0.2.0 dropped can have a later one, so they can be loaded rows.

**Cost.** Four bytes for each source generation. The number is a bound, so a replica that missed both an ordinary load and a later, unrelated rollback is refused too, once all of them have expired.

**Test.** `MissedSwitchRecoveryTest.recoveredReplicaDropsAnUndoneLoadAfterTheRestoredVersionHasExpired` and `recoveryOfAnUntrackedVersionIsRefusedUntilItsRowsAreDiscarded`, `RowSpoolTest.untrackedVersionIsOmittedAndNamed` and `UntrackedVersionsStepTest`.
