# Store nodes that shared a host lowered each other's frame budget

**Found by** an independent test with each store node in its own network namespace.

**Symptom.** The budget fell to 400 frames/s, and the median write took 70 to 115 ms instead of 3 to 9 ms, with idle processors.

**Cause.** `PacketCostMeter` divided the whole machine's CPU time outside the process by the packets of its own namespace. The neighbors' work follows the same traffic, so it looked like the cost of packets.

**Fix.** Only the packets of a TUN or TAP device count, because only those are forwarded by another process. See [the decision](../packet-cost.md).

**Test.** `PacketCostMeterTest.onlyThePacketsOfATunnelCount`. On real processes, a store node with two processors saw packets for 2 s of every 4, while four other processes ran at the same times.
With a veth device, release 0.4.0 estimated 353 µs and fell to 400 frames/s; without the neighbors, and with the fix, the budget stayed. With a TUN device the fix still estimated a cost, 96 µs, which the noise of a machine at load 60 kept from changing the budget. Write latency was not measured again.

**Cost.** A tunnel that is no TUN or TAP device in the node's namespace is no longer measured. The change has not run on the cloud machines for which the meter was built.
