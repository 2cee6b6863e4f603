# A reshard without a fault stalled writes for half a second

**Found by** the simulator's `WriteStallTest`.

**How it showed.** The longest write took 587 ms. It failed in 2 of 40 seeds, so a change of the random stream had exposed it, not caused it.

**Cause.** An old primary that had already seen the seal sent an import under that epoch. The new primary got the epoch a moment later, dropped the import, and the sealed keyspace waited 500 ms for the retry.

**Fix.** The receiver holds such an import until its image has reached the epoch.

**Test.** `WriteStallTest.reshardDoesNotWaitForTheFenceTime`, unchanged. It passes in 100 of 100 seeds.

**Cost.** A node without a lease holds the imports that it receives for up to 2 s.
