# A repeated apply shortened a restored retention, and deleted the rows

**Found by** an independent test of restores.

**Symptom.** After the backup, one apply had added a view, and a second had lengthened the retention. The operator stated the longer one, and repeated both applies as the manual says. The first removed all 100 rows.

**Cause.** Every apply counted as the final retention: it ended the pause of the expiry, and replaced what `--retention` had stated.

**Fix.** No apply ends the pause. A declaration or a replace load does, for all generations of the source, because the manual puts them after the applies. If the retention was stated and the gap of the restore is still open, an apply that shortens it pauses the expiry at the backup's time.

**Wrong first attempt.** Letting any apply of the source resume all its generations fixed [the older generation](restored-older-generation-never-expires.md), and would have spread this bug to it.

**Test.** `RestoredCatalogTest.repeatedApplyOfAnOutdatedRetentionExpiresNoRow`. `expiryResumesOnceTheRetentionIsConfirmed` now expects that an apply leaves the pause.

**Cost.** Rows outlive their retention until the last step of the restore, which `status` names.
