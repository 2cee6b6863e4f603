# Before `cluster upgrade`, a failed part of a correction that is repeated at another gateway undoes a later write

**Found by** the developers, as the remainder of [correction-part-repeat-before-upgrade](correction-part-repeat-before-upgrade.md).

**Symptom.** Another or a restarted gateway or Java client sends the repeat of a failed request with `correction_epoch` instead of refusing it.

**Cause.** Below version 3 the cluster stores no keys of parts, so that gateway cannot tell a repeat from a first attempt.

**Rejected fix.** Refusing each epoch that the gateway did not open. Python distributes its requests over all gateways, so its split corrections would always fail until `cluster upgrade`.

**Fix.** Below version 3, a keyed part sends `RecordCorrection` under its own key before its rows. The reply cache, which 0.2.0 has too, gives a repeat the old epoch, so every gateway refuses it.
A part that the registry never recorded is refused by [its prefix](unrecorded-correction-repeat-undoes-write.md).

**Test.** `FailedCorrectionTest.repeatOfAFailedPartIsRefusedByAnotherClientBeforeTheClusterUpgrade` and `repeatOfAnUnrecordedPartIsRefusedBeforeTheClusterUpgrade`.

**Cost.** Until `cluster upgrade`, each such part takes a registry commit and an entry in the history.
