# A proxy's 404 during a schema registry outage dropped valid records

**Found by** an independent tester of the Kafka connector.

**Symptom.** 50 of 50 records with a new schema id were rejected and checkpointed, without a gap.

**Cause.** After its first success, `SchemaRegistryClient` took any 404 for an unknown id.

**Fix.** Only the registry's own error 40403 means an unknown id. Any other 404 is retried, also for a reference and at the first request.

**Test.** `RecordParserTest.faultOfTheRegistryIsNoFaultOfTheRecord`, which had asserted the rejection.

**Cost.** With a mistyped URL the node waits and logs the URL, instead of exiting.
