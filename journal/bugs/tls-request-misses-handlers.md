# A request that arrived with the end of a TLS handshake missed the gateway's handlers

**Found by** an independent tester, in a review of the gateway's repeated reads.

**Symptom.** `RepeatedReadHandler` did not see the connection's first request, but could see its reply. Its count of unanswered requests was then one too low for good,
so it could answer a pipelined read before the preceding request, and the caller would pair the replies wrongly. The test reproduces the missed request; the rest follows from the code.

**Cause.** `Http1HandlerInstaller` looked for Armeria's codec once per read. A TLS 1.3 client can send its last handshake message and a request in one segment, and Armeria added the codec in the middle of that read.

**Fix.** Until the protocol is known, the bytes are passed in slices of 8, which cannot complete two TLS records, and the installer looks after each slice.

**Test.** `Http1HandlerInstallerTest`.

**Cost.** A few hundred more pipeline calls for each TLS handshake; not measured.
