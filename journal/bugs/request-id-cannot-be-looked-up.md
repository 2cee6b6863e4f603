# A request id with `..` could not be looked up

**Found by** an independent test of feature logs.

**Symptom.** The read was logged, and `log get` failed with "Invalid request path".

**Cause.** Armeria refuses double dots in a query string by default.

**Fix.** The gateway allows them. Armeria still refuses U+0000 and U+007F, so the CLI and Python send the id in the body of `log/search`. Refusing reads with such ids would break programs that work today.

**Test.** The request id of `HistoryEndToEndTest`, and `GatewayServerTest.requestIdWithAControlCharacterCanBeQueried`.
