# Python sent every HTTP call to the first gateway of a name

**Found by** an independent test of the Python client.

**Symptom.** 15 of 15 rollbacks timed out at a paused gateway, beside a healthy one.

**Cause.** `http.client` takes the first address that accepts.

**Fix.** HTTP calls connect as reads do, to the addresses in random order.

**Test.** `test_http_calls_are_spread_over_the_addresses_of_a_name`.

**Cost.** One attempt to connect gets half of the remaining timeout.
