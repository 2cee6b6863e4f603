# A primary with a stalled disk was excluded late

**Found by** an independent review of changed tests.

**Symptom.** `InFlightRowsTest.primarysDiskStalls` met its 3 s only if a random change happened to fall into the stall, and had been given 4 s.

**Cause.** The registry counted its 2.5 s from the node's first report, which follows three slow intervals. The node reported the shortest of their samples.

**Fix.** A node reports the whole age of a sync that spans those intervals, and the registry counts that age towards the 2.5 s.

**Test.** That test has its 3 s again, with which it failed before the fix.

**Cost.** A single stall of 2.5 to about 3.5 s can now exclude the node for its back-off too.
