# A store node with a wrong wall clock refused valid tokens

**Found by** an independent tester.

**How it showed.** With one store node's clock 2 hours ahead, a token with an hour left could not write to that node's shards, and nothing failed over. A gateway whose clock was behind accepted an expired token.

**Cause.** Tokens expired by the local wall clock.

**Fix.** Store nodes and gateways judge the expiry by cluster time (`NodeCredentials.useClusterTime`), and by the wall clock only until they have learned it.

**Test.** `AuthorityTest.tokenExpiresByClusterTime`. Only the case script covers the wiring in the servers.

**Cost.** None.

**Not covered.** The validity of certificates, and tokens at a registry node's metrics port, still depend on the wall clock.
