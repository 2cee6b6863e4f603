# After a silent drop, Python failed one read for each pooled socket

**Found by** an independent test of the Python client.

**Symptom.** A read timed out every 15 s, for up to 16 minutes.

**Cause.** A timeout closed only its own socket.

**Fix.** A timeout closes all idle sockets.

**Test.** `test_timeout_closes_the_other_idle_connections`.

**Cost.** After a timeout, reads connect again.
