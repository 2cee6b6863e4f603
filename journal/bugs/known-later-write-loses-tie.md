# A repeat without an identity undoes a later write (open)

**Found by** the project itself, which listed it as a limit; an independent test reproduced it.

**Symptom.** Two values were written with one event time. A repeat of the first, without an idempotency key or a created time, replaced the second.

**Cause.** The gateway or client dates each call anew.

**Open.** No fix exists: that repeat has the same bytes as a deliberate third write. Only the caller knows which it is.

**Test.** `RepeatedWriteTest` has the expected failure.
