# A follower that refused a snapshot ended each registry leader in turn

**Found by** a developer of the registry, who repeated [the overlap of two snapshots](second-snapshot-stops-follower-applying.md) on separate processes.

**How it showed.** One read of a follower was delayed while it loaded a snapshot of 370 kB, and it then needed another. The leader, with `--memory 700m`, ended with an `OutOfMemoryError` within seconds, and so did its successor.
The registry then had no majority. Both of 2 runs lost it; the logs of one were kept.

**Cause.** Since an earlier fix, a follower refuses a snapshot while it loads another. Ratis 3.2.2 sends it again at once, because each answered heartbeat resets its backoff. A timeout task retains every chunk for 3 s.

**Fix.** The leader begins a snapshot for a follower at most once in that time, and sends only heartbeats in between. This covers every reason for a refusal.

**Test.** `RatisLogTest.leaderDoesNotRepeatARefusedSnapshotWithEveryHeartbeat`, which counted 11 attempts in 10 heartbeats before the fix.

**Cost.** A follower can wait up to 3 s longer for a snapshot.
