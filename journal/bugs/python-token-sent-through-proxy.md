# Python sent its token through an HTTP proxy

**Found by** an independent tester of the clients.

**How it showed.** By reading the code, and then in a test: with `grpc_proxy` set, a client of `http://127.0.0.1` connected to that proxy.

**Cause.** A token may travel without TLS to a loopback address, but gRPC honours the environment's proxy for those too.

**Fix.** A plain channel to a loopback address ignores the proxy.

**Test.** `test_failures.py`.

**Cost.** None.
