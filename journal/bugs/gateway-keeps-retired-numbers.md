# A gateway refused the served generation number

**Found by** an independent tester of the clients.

**How it showed.** After a definition was retired as `@1` and applied again as `@3`, a gateway refused `@3` and answered `@1`.

**Cause.** It compared selections with the numbers of its cached manifest.

**Fix.** `FeatureReader.selectByClusterNumbers` compares them with the route's numbers.

**Test.** `GatewayServerTest.selectionNamesTheServedNumberOfAReappliedDefinition`.

**Cost.** A generation outside the manifest is refused by the read, after a confirmation by the registry, and no longer by `DescribeReader` without fingerprints.
