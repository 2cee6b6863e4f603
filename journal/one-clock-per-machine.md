# One clock for each machine

A forward step of cluster time cannot be undone: it is committed, expires rows and raises each shard's floor. The promise allows one wrong clock, but the processes of one machine each had a vote.

## Recognizing a machine

| Option | Result |
|---|---|
| The kernel's boot id | Needs a file and a string in each reading. A process whose monotonic clock alone stands still, as in the tests of suspensions, would not count as another machine. |
| Wall time minus monotonic time | Changes with each step. After two quick steps, a stale reading and a new one would outvote a right machine. |
| The monotonic time (chosen) | Independent of the wall clock. Machines that booted within one round trip merge, which only takes a vote away. |

## A cluster on one machine

A step and a suspension look the same to the two clocks. None of these options was measured; they differ in what can go wrong.

| Option | Result |
|---|---|
| Follow the step, and pause expiry | Keeps the rows, but cluster time stays ahead, so later writes are dropped and reads are refused. |
| Keep the old time | After a suspension, stale rows would be served as fresh. |
| Refuse for a fixed time | Too long for a pause of seconds, and too short for a step of weeks. |
| Refuse for a tenth of the step (chosen) | A step of 40 days must last 4 days to count, and a pause of 20 s costs 2 s. `/proc/uptime` includes suspensions that the kernel knows, so a laptop resumes at once. |

What remains cannot be decided with one clock: a machine that runs every node and *starts* with a wrong clock, or keeps it for over a tenth of its error.
