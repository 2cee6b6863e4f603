# A writer could correct rows without an entry in `genlock history`

**Found by** a review of correction tokens.

**Symptom.** A program built a token from the public row encoding, and `history` had no entry. With the highest correction number, it also made every later correction of that key succeed without effect.

**Cause.** The client records a correction and chooses its positions. The primary checked neither.

**Fix.** The store node that receives corrected rows first sends `AuditCorrection` to the registry. That adds an entry unless the history has one for the caller and the source from the last 5 minutes, as after an ordinary preparation.
A store node does not know a gateway's caller and accepts any entry, so the gateway sends the request too, under its caller's name.
The primary also refuses a number above the cluster time in microseconds. That bound rises, so a later correction can always exceed a stored number.

| Rejected way | Why |
|---|---|
| Sign the positions | Clients of 0.4.0 send no signature, so a forger would send none either. |
| Require the number to be a recorded epoch | Tokens never expire, so a forger reuses an old one. |
| Add an entry for every write | One correction would have an entry for each shard and each repeat. |

**Test.** `RepeatedWriteTest.tokenThatNoPreparationReturnedIsRecorded` and `tokenThatNoLaterCorrectionCouldOutrankIsRefused`, and `DataVersionTest.writtenCorrectionIsRecordedUnlessItsCallerHasARecentEntry`.

**Cost.** Each message of a correction waits for one round trip to the registry's leader, so a prepared token cannot be written during its outage. A repeat after 5 minutes has a second entry.
An entry's row count is not a bound: its caller can correct further rows of that source for 5 minutes.
