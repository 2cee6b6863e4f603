# A gateway's writes waited for a registry election

**Found by** an independent tester of the clients.

**How it showed.** They took 1.1 to 1.9 s, and a Java client's at most 0.12 s.

**Cause.** Each request resolved its source, which waits for a lease renewal.

**Fix.** `WriterCache` still resolves it, but after 200 ms uses the previous writer.

**Test.** `RegistryOutageTest`.

**Cost.** Without a leader, each write takes 200 ms longer. A gateway's first write to a generation, the rows of sessions and replace loads, and keyed writes without `_created_time` still wait.

**Failed attempt.** A plain cache accepted a write just after another client had retired the source, which `GatewayServerTest` forbids.
