# A repeated rollback goes back twice after large promotions

**Found by** a review of the known limits.

**How it showed.** After 78 promotions of 1,200 deployments, a rollback that was repeated under its key took effect again.

**Cause.** `ReplyCache` evicted the oldest entries, with their keys, to stay below 16 MiB.

**Fix.** It first drops the replies above 1 KiB, and keeps their keys. A repeat of such a change is refused with the time at which it took effect.

**Test.** `ReplyCacheTest`.

**Cost.** None in format. A key can still be evicted within 24 hours, by 12,000 to 40,000 later changes.
