# Bug: planned-stop-stalls-write

**Found by** `WriteStallTest.plannedStopsDoNotWaitForTheReaderLease`, once other fixes had shifted its schedule.

**Symptom.** A write took 106 ms during a planned stop, against the test's limit of 100 ms. With the scheduler's seeds 1 to 16, 13 runs exceeded the limit, with up to 563 ms.
Before those fixes 10 of the 16 did, so the test had passed by its choice of seed.

**Cause.** The successor was elected within about 50 ms, but the client went on sending to the closed node. It asked for the topology only after `NOT_PRIMARY`, and otherwise got it with
its next ping, every 500 ms. Its metadata node also learned of the change only with its next lease, every 250 ms.

**Fix.** The first `NOT_PRIMARY` or `UNAVAILABLE` of a shard's writes makes the metadata node renew its lease and send the changes. Below cluster version 3 it only asks for the changes. All 16 seeds now take 53 to 76 ms.

**Test.** The same test, unchanged.

**Cost.** One more lease request when a shard's writes begin to fail. A client has at most one outstanding.
