# A repeated rollback goes back twice after large promotions

**Found by** a review of the known limits.

**How it showed.** After 78 promotions of 1,200 deployments, a rollback that was repeated under its key took effect again.

**Cause.** `ReplyCache` evicted the oldest entries, with their keys, to stay below 16 MiB.

**Fix.** It first drops the replies above 1 KiB, and keeps their keys. A repeat of such a change is refused with the time at which it took effect.

After 12,000 to 40,000 small replies the keys still went. The oldest entries now become packs of 64-bit hashes (`PackedKeys`), which are refused likewise. They may take half of the 16 MiB, which is a million keys.

**Rejected.** Refusing new changes while the cache is full, as the ledger of writes does. That would refuse an urgent rollback.

**Test.** `ReplyCacheTest`.

**Cost.** No more memory, and no new field: a pack is a saved reply. A new key is looked up in at most 512 packs. More than a million changes in a day still evict the oldest keys, which is a stated limit like that of writes.
