# A salvage silently ignored the quarantined copies of an earlier recovery

**Found by** an independent test of recoveries. No release has it.

**Symptom.** A shard had been recovered twice. A salvage of all `quarantine-shard-*` directories succeeded, but lacked the keys that the first recovery had lost.

**Cause.** `StoreDirectories` reads only the highest log of a shard, and copies from before and after a recovery have different histories.

**Fix.** The salvage refuses unless the highest log has the last entry of every other copy, by term and index. It lists the other directories, for a salvage of their own.

**Rejected.** Refusing all copies that end in different terms, which voters that fail one after another leave in a single recovery. Comparing the copies' layouts, which may be from before the recovery.

**Test.** `QuarantineSalvageTest`.

**Cost.** One recovery can need two salvages too, if a copy ends in an uncommitted entry or in a term before that of the highest log's checkpoint.
