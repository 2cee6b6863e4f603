# A reshard's copy waited for visibility times

**Found by** simulator seeds 140012776, 150000510 and 150001334, whose final calls outlasted 30 s. The last two still failed at 79ae4caa, and were traced there. The first no longer did, so only its description matches.

**Symptom.** The final calls wait for rows to expire, and nothing expires during a reshard. In seed 150000510, a reshard that began at 14.7 s was still copying at 62.5 s.

**Cause.** A new shard gave each entry of copied rows a visibility time, although nobody reads that shard before the switch. A shard has one uncommitted entry, so each lead stopped the copy.
These seeds add 255 ms to each lead and limit an entry to 512 bytes or less. Entries without a time, which held only archived rows, took 10 ms. A real cluster pays the lead on every shard with many replicas.

**Wrong guess.** Retransmitted imports do not explain it: after 42 s, 222 of the 255 imports of seed 150000510 were first attempts.

**Fix.** `VisibilityPlanner` gives no time to the entries of a shard that the image lists as idle. A time affects only how long reads and writes wait, so an outdated image does no harm.

**Result.** At 79ae4caa, the fix was switched on only in the quiet period, so that the faults stayed the same. The final calls of the two seeds then ended after 16.7 and 19.9 s.

**Test.** `ReshardProgressTest.copyDoesNotWaitForVisibilityTimes`.

**Changed test.** `ImportRetransmissionTest` relied on this delay for a queue that outlasts the retransmission timeout. Its syncs now take up to 350 ms instead, which makes a commit about as long as before, and its assertions are unchanged.
With syncs of up to 255 ms, too few imports were retransmitted for its precondition, and with 500 ms the reshards outlasted its 30 s. It still fails if a queued import is queued again: 137 acknowledgements for 36 imports.

**Review of that change.** It is as strict, since no assertion changed, but it depends on its seed. On a later commit the reshards ended within 28 s with syncs of up to 255, 350, 425, 500 and 700 ms, so none hangs.
From 350 ms on, the registry excludes one of the three equally slow nodes for about 10 s. At 350 ms it reported 273 ms, and the others 63 and 77 ms. That delays the reshards back, and abandons the imports in flight.
At 500 ms the test then fails by its lower bound, with 45 acknowledgements for 47 imports. No row is lost by that, since a new primary exports again.
Constant syncs avoid the exclusion from 100 to 250 ms, but only 250 ms met the precondition, and 300 ms excluded a node again. That range is no wider, so the test was kept.
