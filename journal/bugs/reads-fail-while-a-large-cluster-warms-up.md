# Bug: reads-fail-while-a-large-cluster-warms-up

**Open,** although three of its causes are fixed.

**Found by** [the run on 1,000 machines](../thousand-machines.md), where 0.8% of the first minute's reads failed. [Smaller clusters](../warm-up-and-lost-cells.md#the-warm-up) show when: 36 stores and 20 client machines suffice.
On 500 machines, 0.003% fail now. That these causes explain all failures on 1,000 is an inference from the error codes, since that run recorded no times.

## Fixed

**The client's window stayed small after a delay.** A cold process on a shared core sees long round trips, and cuts its rate to what its own small window has let through. Only replies within a quarter of the target delay widened the window again.
With round trips of 20 to 60 ms it stayed at one read, and the client shed the rest as `OVERLOADED`. Now every reply within the target delay widens it.
Three of the four cases of `OverloadTest.delayThatEndsWithinTheTargetFailsNoRead` fail without that.

| Lasting overload in virtual time, timeout 2 s: median and slowest answer, ms | A quarter | Half | The whole target |
|---|---|---|---|
| One client | 248, 253 | 248, 253 | 305, 391 |
| 100 clients | 177, 281 | 193, 258 | 219, 355 |

That is the cost. Half the target costs almost nothing, but still shed 112 to 237 of 500 reads at round trips of 40 ms. The answers per second did not fall.

**Dropping a cell's sources took quadratic time.** `ShardState.setSources` published an empty table for each dropped source, and each such publication rebuilt the shard's `TableDirectory`. A profile showed it on the loop that also renews the closures, and all replicas do it in the same second.
0.4.0 had no fallback to the voters, so this is the likely source of its 32,707 failures at lagging replicas. The views of a source that is not held are now removed from the directory.
`SourceChangeTest` allocates 170 MB without the fix, against its limit of 32.

**The benchmark's workers set up their run after its start time.** That took 0.15 to 0.8 s, and the reads of that time then came as one burst, or failed as `NOT_SENT`. They now set it up before. No test shows that, since it is only a matter of real time.

## What is left

A client whose round trips exceed the target delay for over 1.5 s sheds reads, even if the delay is its own. Two of 367 machines still did so in each run. The two such machines that we examined had no idle CPU in those seconds.
The client would have to know how long a reply lay in its socket, for example from the kernel's receive timestamps. That was not tried.

**Test.** `OverloadTest.delayOfTwoSecondsThatIsNotAQueueFailsNoRead`, expected to fail.
