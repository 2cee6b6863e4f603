# Reads timed out while all members of a cell were silent

**Found by** a scripted simulator test that paused a cell's three members, or cut them from the client. The earlier test only crashed them, which closes their connections.

**Cause.** The hedger asked only whether the cell had a usable member, so a read in flight was never repeated at the reserve. It failed at its timeout of 1 s.

**Fix.** Hedges, retries and probes choose between a cell and the reserve by one rule: the reserve gets the read if every member is tried or suspect, and the reserve is healthier. The slowest read then took 9 ms of simulated time.

**Test.** `CellTest.reserveAnswersBeforeTheRegistryNoticesAFaultOfACell`.
