# A reshard that had started was reported as refused

**Found by** the developer of [an earlier fix](reshard-ignores-idempotency-key.md), and reproduced in a scripted simulation.

**Symptom.** The leader was killed 2 or 4 ms after a request with an idempotency key and an expected epoch. The reshard started, but the call failed.

**Cause.** The start and the saved reply were two commits, so the retry was a new request.

**Fix.** From cluster version 3, the command that saves the reply also starts the reshard.

**Test.** `ReshardRetryTest`.

**Cost.** None. It saves one commit.
