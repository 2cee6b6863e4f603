# Two copies from before the growth to five voters confirmed each other

**Found by** an independent tester of [the fix for two old disks](two-old-disks-of-five-lose-entries.md).

**How it showed.** Two of five voters restarted from copies of a group of three. An acknowledged view generation was lost, and its number issued again.

**Cause.** A node omits itself from its report only if its own disk lists five voters, so each copy counted the other as intact.

**Fix.** In a group of five or more, the gate counts only reports that list at least five voters.

**Test.** `RestartGateTest.oneOfFiveDoesNotCountADiskFromBeforeTheGrowth`. The other reports of that class now list five voters instead of their sender alone.

**Cost.** A node that restarts with five addresses before the fifth voter is added waits for all of them.
