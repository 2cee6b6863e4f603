# Reads resumed late after an outage of all store nodes

**Found by** a review of the tests whose bounds had grown. Commit 32167979 had raised that of `LargeClusterTest` from 150 to 600 ms.

**How it showed.** 150 ms after the nodes had returned, 892 of 1,040 reads had ended.

**Cause.** To save connection attempts, a disconnected client probed with a waiting read only every 400 to 800 ms. Its background probes made more attempts than that, but in bursts twice a second.

**Fix.** Waiting reads probe every 125 ms, and meanwhile the background probes open no connections. They still probe open connections, which is how a silently dropped one is closed.

**Test.** `LargeClusterTest.totalOutageCostsFewerConnectionAttemptsThanReadsAndEndsPromptly`, with 150 ms again, and with the stricter limit on attempts from 32167979.

**Cost.** By the intervals, a client with waiting reads makes about 9 connection attempts a second in a total outage instead of 7. The CPU time was not measured.
