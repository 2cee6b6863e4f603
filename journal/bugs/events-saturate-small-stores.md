# Aggregates saturate small store nodes (open)

**Found by** the benchmark `aggregates.yaml`. [Events under load](../event-capacity.md) has the profile, the attempts and their gains.

**Cause.** There are several. The one that can be counted: a key with up to 64 events has no summary, so each read decodes and adds all of them.

**Why it is open.** A summary for every small key would put 40 million objects on the heap, which [ended stores before](event-key-index-exhausts-store-heap.md). Cached rows in table memory would be a change for speed, and were not built.

**Test.** `AggregateReadsTest.workOfARepeatedReadDoesNotGrowWithTheEventsOfASmallKey`, expected to fail. It counts updates of accumulators, so it shows that cause only, and not the cost of applying events.
