# Valid Base64 stops a change stream without schemas (open)

**Found by** an independent test of the fixes for 0.4.1.

**Symptom.** The node stopped at `abcd` as the first bytes value. 0.4.0 served it.

**Cause.** The [check for hexadecimal bytes](change-stream-settings-go-unnoticed.md) has no other evidence at the first value.

**Open.** The record is the same under both settings. Accepting it would serve wrong bytes under `binary.handling.mode=hex` again, which is worse than a stop. The message now tells how to send the row again.

**Test.** `ChangeStreamTest.shortBase64ThatLooksHexadecimalPassesAsTheFirstValue` is expected to fail.
