# The first rate of a read surge was taken for the link's capacity

**Found by** the simulator's `SaturatedLinkTest`, after a change of the random stream.

**How it showed.** In 2 of 24 seeds a write took over 4.3 s during a sudden read overload. One node limited its replies to 1,150 kB/s at first, on a link of 500 kB/s, while the others fell back to their earlier rates.

**Cause.** A surge is answered with the last rate that caused no congestion. Any delay up to 100 ms counted as proof of that, also one that was already rising, or was only the lower bound of an unanswered probe.

**Fix.** Only a measured delay of at most 50 ms counts.

**Test.** `SaturatedLinkTest.suddenReadOverloadLeavesCapacityForWrites`, unchanged. Its longest write over 24 seeds fell from 4,348 to 3,595 ms.

**Cost.** None measured.
