# One read could hold rows of two data versions

**Found by** the developers, who documented it.

**Symptom.** During the switch to an empty snapshot, one simulated read of 100 keys returned 67 rows of the replaced version.

**Cause.** Each shard switches with an entry of its own log, and a reply did not name the data version.

**Fix.** A read with several keys in one key group sets a flag. The node then ends its reply with the distinct data versions of the rows, which it takes from the same array as the tables themselves.
If two replies disagree, the client discards the keys of the older one and reads them again, through the probes of `WaitingReads`. It does not restart the whole read, which would count every reply against its memory limit again.

**Cost.** A read of one vector sets no flag, and its frames are unchanged. A reply to any other read has 8 more bytes for each source, plus 2, and the node makes a short search for each row. That time was not measured.

| Simulated switch, with reads of 100 keys | Slowest read |
|---|---|
| No fault, 3 and 6 store nodes | 10 ms |
| One of 6 nodes is killed at the seal | 1,184 ms, within the default timeout of 2 s |
| Two replicas of a shard are killed at the seal | Fails as `UNAVAILABLE` until that shard commits again |

These reads used to return at once, with mixed rows. So the fix gives up some availability: only for reads of several keys of the switching source, and only between its first and last shard's switch.
In a cluster with long rounds, that period lasts up to a round even without a fault.

**Rejected.**
- Answering from the staged table of a shard that has not switched. A later read of one key would then return the older row, so rows would not be linearizable.
- Switching all replicas at one time on the reference clock, at least a lease after the seal. It keeps reads available and unmixed. It was not built, because it replaces [the rename](../data-versions.md) by two readable versions in every replica.

**Not covered.** Two views of one source with the same key are still read at two instants, as [the guarantees](../../docs/guarantees.md) say. The history checker does not check this rule; the random scenarios only exercise its path.

**Later fix.** Each discarded reply still counted against the read's size limit and the gateway's memory budget: 28,492 bytes after a wait of 1 s, for rows of 2,772 bytes.
A large read could thus fail as too large during a switch. A call now subtracts the replies that it discards, also when it restarts, and reports only growth of its peak.

**Tests.** `VersionSwitchTest`. `DataVersionReadTest` found no mixed or failed read across a rollback and its reversal, a reshard with and without a rollback, a restart, and a shard that was recovered empty. A restore from a backup was not tried.
