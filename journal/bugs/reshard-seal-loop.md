# A reshard over a cut link sealed its keyspace every 2.3 s

**Found by** an independent tester.

**How it showed.** The reshard went back to `COPYING` 17 times in 40 s, and the median write took 2.2 s.

**Cause.** Two undelivered blocks counted as nearly drained even if their destination had never answered, and nobody reported the silence.

**Fix.** A shard is ready for the seal only while each destination has answered within 1.5 s. A silent destination is reported, as in `cold-recovery-unreachable-member.md`, so one end of the link is excluded.

**Test.** `LastingFaultTest.reshardOverACutLinkDoesNotSealRepeatedly`.

**Cost.** A cut link between two nodes that share no shard now excludes one of them during a reshard.
