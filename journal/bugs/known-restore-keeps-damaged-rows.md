# A repeated restore kept the damaged rows of a failed one

**Found by** a review of the order of checksums and uses, and shown by an independent test of backups.

**Symptom.** A byte changed between a restore's two passes. The restore failed, its repeat succeeded, and one key served a value that nobody had written.

**Cause.** The second pass uploaded blocks before that read's checksum. The damaged row had the same times as the right one, and won by its bytes.

**Fix.** The first pass keeps each block's length and CRC-32C, and the second compares them before each upload. It no longer computes the SHA-256.

**Test.** `BackupDamageTest.damageAfterTheVerificationReachesNoConsumer`.

**Cost.** One small object for each block of the backup, in the command's heap.
