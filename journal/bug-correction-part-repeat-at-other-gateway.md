# Before `cluster upgrade`, a failed part of a correction that is repeated at another gateway undoes a later write (open)

**Found by** the developers, as the remainder of [correction-part-repeat-before-upgrade](bug-correction-part-repeat-before-upgrade.md).

**Symptom.** Another or a restarted gateway or Java client sends the repeat of a failed request with `correction_epoch` instead of refusing it.

**Cause.** Below version 3 the cluster stores no keys of parts, so that gateway cannot tell a repeat from a first attempt.

**Rejected fix.** Refusing each epoch that the gateway did not open. Python distributes its requests over all gateways, so its split corrections would always fail until `cluster upgrade`.

**Test.** `FailedCorrectionTest.repeatOfAFailedPartIsRefusedByAnotherClientBeforeTheClusterUpgrade` is expected to fail.
