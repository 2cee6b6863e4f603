# Other interfaces did not recognize Python's idempotency key

**Found by** an independent tester of the clients.

**Symptom.** `genlock push` repeated a Python correction with its key, and replaced a later row.

**Cause.** Python hashed the key with the index of each request's first row.

**Fix.** The first request has the key itself, unless no header can hold it.

**Test.** `test_repeat_over_http_keeps_a_later_write`.
