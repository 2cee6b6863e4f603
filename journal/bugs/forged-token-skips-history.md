# A writer can correct rows without an entry in `genlock history`

**Open,** except for its second symptom. Found by a review of correction tokens.

**Symptom.** A program built a token from the public row encoding, and `history` had no entry. With the highest correction number, it also made every later correction of that key succeed without effect.

**Cause.** The client records a correction and chooses its positions. The primary checked neither.

**Fix of the second symptom.** The primary refuses a number above the cluster time in microseconds. Epochs stay far below that bound, and it rises, so a later correction can always exceed a stored number.

**Why the first stays.** Clients of 0.4.0 must keep working, and their tokens never expire. They send no signature, so a forger can send the same bytes. A check that the number is a recorded epoch is passed by reusing one. The primary could report each correction itself, but it cannot tell a repeat from a new one, and a crash would lose the report.

**Test.** `RepeatedWriteTest.tokenThatNoLaterCorrectionCouldOutrankIsRefused`, and `tokenThatNoPreparationReturnedIsRefusedOrRecorded`, expected to fail.
