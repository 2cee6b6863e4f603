# Bug: delayed-reads-time-out-on-starved-machines

**Open.**

**Found by** `genlock verify --delayed` at a load average of 60 to 100; see [cells](../cells.md#checks).

**What is known.** In the [runs on 60 to 500 machines](../warm-up-and-lost-cells.md), some replicas lost a third of their time to their hosts, and that alone failed no read.
Under one fault, the only replica left for some deployments had no idle CPU for 6 s. It lagged and refused reads, and 29 reads that it had refused then timed out. A voter withholds a row for up to 0.6 s, which leaves little of a timeout of 1 s.

**Why no test shows it.** The simulator has no CPU time, so a process there either runs or is paused. With paused replicas, `CellAvailabilityTest` loses no read. With paused voters, reads must fail, because no replica can then know what has committed.
A test of that would show the protocol's rule, and nothing says that the original timeouts had this cause. Real processes on a starved machine do not fail deterministically.
