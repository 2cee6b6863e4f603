# The only machine of a cluster starts with a wrong clock

**Open.** It is what remains of `known-clock-step-on-one-machine`.

**Why no check can find it.** A start with a clock that is 40 days ahead and a start after 40 days show the same clock and the same disks. Only a command that sets cluster time back would help, and it could not return the expired rows.

**Test.** `ClusterClockTest.timeReturnsAfterTheOnlyMachineHasStartedWithAWrongClock`, expected to fail.
