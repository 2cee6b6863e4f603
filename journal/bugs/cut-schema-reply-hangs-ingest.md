# A schema reply that stopped in its body blocked the ingest node

**Found by** an independent tester of the Kafka connector.

**Symptom.** The node saved nothing more, and `/health` stayed 200.

**Cause.** `HttpRequest.timeout` ends when the headers arrive.

**Fix.** The 5 s timeout covers the whole exchange, which is then cancelled and repeated.

**Test.** `RecordParserTest.replyThatStopsInItsBodyIsRetried`.

**Cost.** None known.
