# Keyed writes wait for a registry election (open in part)

**Found by** the developers, as a limit of the fix for [gateway-writes-wait-for-election](gateway-writes-wait-for-election.md).

**Symptom.** Without a registry leader, three kinds of write wait: a session's rows over HTTP, a replace load's rows over HTTP, and rows with an idempotency key but no `_created_time`.

**Fix.** Only for sessions. They resolved their source to learn of a newer session, which [the fence at its opening](replaced-session-still-writes.md) has made unnecessary. They now use `WriterCache`.

**Open.** A replace load's request is also its heartbeat to the registry, and the load cannot be sealed without a leader.

A keyed write needs one created time for all attempts. A row of the first attempt may be saved on one shard while its gateway dies, and the repeat at another gateway must then give the other shards' rows the same time.
The request holds no time, so some replicated log must have it before any row is sent, and that log has elections. A shard's log instead of the registry's would only move the wait: it would make each keyed write depend on one more shard, and needs a ledger that
survives reshards and backups. Sending the rows first, or a local time after a timeout, brings back [known-http-retry-at-other-gateway](known-http-retry-at-other-gateway.md). None of these was built.

**Test.** `RegistryOutageTest.sessionWritesContinueWithoutARegistryLeader`. `CreatedTimeTest.keyedWriteContinuesWithoutARegistryLeader` is expected to fail.

**Cost.** While a registry node of 0.2.0 leads and a lookup takes over 200 ms, a replaced HTTP session is fenced only with the primary's next lease, as a Java session is.

**Why the wait is necessary.** Let two gateways reach the stores but no registry leader. The first gets a write and dies before any row arrives, a producer writes the key, and the second gets the repeat. It sees what it would see
of a first attempt, which must win, whereas the repeat must lose. Only a replicated record that precedes the rows tells them apart.
