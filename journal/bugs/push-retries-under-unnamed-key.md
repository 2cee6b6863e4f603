# `push` repeated an overloaded write without its idempotency key

**Found by** a review of the command, and by an independent tester.

**Symptom.** After any `OVERLOADED` reply the command sent its rows again under another random key, so a full ledger still refused it. By the code, a correction can get that reply after its rows are saved, and its repeat was then a new correction that replaces rows written in between.

**Cause.** It took every such reply for a full ledger of keys, and `GatewayClient.post` generated a key where it had none.

**Fix.** It drops the key only if the key itself was refused, which precedes the write, and never for a correction.

**Test.** `GenlockTest.pushDropsItsKeyOnlyIfThatKeyWasRefused`.

**Cost.** Other overloads fail the command at once.
