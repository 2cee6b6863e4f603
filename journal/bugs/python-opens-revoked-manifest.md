# Python opened a revoked manifest

**Found by** an independent tester of the clients.

**How it showed.** `open_reader` succeeded 6 s after the revocation.

**Cause.** The gateway answered from its cached reader.

**Fix.** `DescribeReader` with a manifest file resolves the route, as `openReader` does.

**Test.** `test_readers.py`.

**Cost.** One request to a store node per `open_reader`.
