# A delete with a foreign record key deleted nothing if it preceded the first row

**Found by** the project itself, which listed it as a limit; an independent test reproduced it.

**Symptom.** The key `Struct{e_id=a}` was read as text, so key a stayed served without a gap.

**Cause.** Nothing revisited that reading once a row had excluded it.

**Fix.** The decoder's state keeps the readings that deletes assumed before the first row. If that row excludes one, the node reports a loss. Returning to the delete would gain nothing: no option can read such a key, and skipping it is the same loss.

**Test.** `RecordOrderTest.deleteWhoseKeyTheFirstRowRefutesIsALoss`.

**Cost.** None.
