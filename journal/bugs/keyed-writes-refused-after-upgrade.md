# Keyed writes were refused above 417 a second

**Found by** an independent tester of the fix for repeated writes.

**How it showed.** Of 256,000 keyed writes in 4 minutes, 6,001 got status 413. So did corrections, `genlock push` and most writes of another source.

**Cause.** The ledger had 250,000 entries, of which only 100 were reserved for each source.

**Fix.** It has 500,000. A source's writes, and separately its corrections, may hold four times the free entries. The refusal is `OVERLOADED`, and `genlock push` then goes on without its random key.

**Test.** `WriteLedgerTest`.

**Cost.** One source is still limited to about 670 keyed writes a second without `_created_time`. A full ledger takes an estimated 55 MB of each registry node's heap.
