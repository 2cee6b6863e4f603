# A large reply had status 200 and no body

**Found by** an independent tester of the clients.

**How it showed.** The second of two overlapping reads of 87 MB got its headers, and then a closed connection.

**Cause.** `TransferLimit` reserved a reply's bytes after the headers were sent.

**Fix.** HTTP and gRPC replies are reserved before they start, and refused with `OVERLOADED`. The HTTP reply of a change is always sent.

**Test.** `RequestMemoryTest`.

**Cost.** None.
