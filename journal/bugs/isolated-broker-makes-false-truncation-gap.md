# A deposed Kafka leader's end offset counted as a truncation

**Found by** an independent tester of the connectors.

**Symptom.** 6 of 16 nodes left a gap although every record was served.

**Cause.** The consumer had moved to the new leader, and the admin client had not.

**Fix.** [A sample of an earlier leader epoch is discarded](isolated-broker-advances-watermark.md) before it is compared with a position.

**Test.** `LeaderVerifierTest`.

**Cost.** None beyond that fix.
