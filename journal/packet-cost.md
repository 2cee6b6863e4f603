# Selecting the frame budget by the cost of a packet

## Problem

A node with two processors had 5,000 frames/s. On machines whose traffic passes through a tunnel, a packet takes 110 µs of CPU outside the JVM, so those frames consumed the second processor.

## Options

| Option | Verdict |
|---|---|
| A setting | Users do not know the cost, and the default stays wrong. |
| Time a burst of packets at the start | It needs a cooperating peer, and confuses distance and coalescing with CPU time. |
| CPU time outside the process, divided by the packets | Any other program on the machine makes packets look expensive. |
| The slope of that time over the packets, between consecutive seconds | Chosen. Steady load cancels, and noise widens the bounds, within which the budget stays. |

Only the last was built. The budget gives packets a tenth of the processors, in steps of 400, 800, 1,600, 3,200 and 5,000 frames/s. At 110 µs that is 400 with two processors and 800 with four.
The tenth, the three packets per frame and the 5 µs inside the process are assumptions, chosen so that two processors get the 400 frames/s that the simulation of a large cluster favoured, and keep 5,000 on an ordinary network.

## Checks

- Four processes sent packets through a TUN device for 2 s of every 4, and spent at least 110 µs on each. The machine had a load average of 25 to 50 on 32 cores.
  The meter lowered the budget after 12 s, and estimated 75 to 88 µs. The senders shared their CPUs with other programs, which they displaced.
- `FrameBudgetTest` changes the budgets of 12 simulated nodes one by one, into and out of relays, under writes.
- **It has not run on the machines that it is for**, and no gain in latency is measured.

## Limits

- A node starts with the budget of free packets, and needs 12 s and varying traffic to lower it.
- Bytes are not a second variable, so large packets raise the estimate.
- Since 0.4.1, [only a TUN or TAP device is measured](bugs/neighbours-shrink-frame-budget.md).
- Beside such a device, a program on the same machine whose work follows the traffic, such as a gateway, counts as the cost of packets.
- One processor keeps 400 frames/s. More was not measured there.
