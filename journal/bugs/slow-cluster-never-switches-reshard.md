# A slow cluster sealed a keyspace again and again

**Found by** `genlock verify --delayed` on an overloaded machine, which failed because its keyspaces were not delayed after 120 s.

**How it showed.** Six seals in a row timed out, and each stalled the keyspace's writes for over 2 s. In the simulator, with 200 ms more on every link between stores, six seals timed out in 60 s and the reshard had not ended.

**Cause.** Every seal had the same 2 s. A cluster whose writes need longer to drain never switches. A delayed keyspace spends 0.6 s of that time on the visibility of its last entries.

**Fix.** The timeout doubles after each seal that timed out, up to 8 s. That simulated reshard then switched at its third seal. With 300 ms more it still had not ended after 60 s.

**Test.** `ReshardPlanningTest.sealTimeoutDoublesTwiceAndStartsAgainWithTheNextReshard`.

**Cost.** A fault during a repeated seal can stall the keyspace's writes for 8 s instead of 2 s.
