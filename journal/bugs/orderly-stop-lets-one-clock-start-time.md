# A sole registry node still took the time from its own machine's wrong clock

**Found by** an independent test of the fix of `lone-machine-starts-cluster-time`.

**Symptom.** The registry's machine booted first with a clock 40 days ahead, and set cluster time without waiting for the store nodes on other hosts.

**Cause.** Only live store nodes counted, and after an orderly stop none is. The node could also be named leader while its log's entries were still queued, so that it knew no store node.

**Fix.** Failed store nodes count too, and one machine decides only after the queued entries are applied.

**Test.** `SoleRegistryClockTest.restartedNodeTakesNoTimeFromItsOwnMachineWhileOtherHostsAreSilent`.

**Cost.** A failed node on another host that was never removed delays the start of a cluster whose other nodes share one machine.
