# Python and Java read different definitions for one selection

**Found by** an independent tester of the clients.

**How it showed.** With a manifest from another cluster, `stats_view@2:x` gave Python the definition that its file calls `@3`.

**Cause.** A manifest's id omits its numbers. Java compared a selection with the file's numbers, and the gateway with the registry's.

**Fix.** A number means what the caller can see. Java and Python have a file, so it names a fingerprint of that file, which Python sends as `ReaderId.fingerprints`. HTTP and Feast callers have only an id, so theirs is compared with the route's number on each read.

**Test.** `test_readers.py`.

**Cost.** A gateway of 0.2.0 ignores the fingerprints.
