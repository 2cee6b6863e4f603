# Waiting writes made a gateway refuse reads

**Found by** an independent tester of the clients.

**How it showed.** With two of three stores down, 59% of the reads of another source got `OVERLOADED`.

**Cause.** Writes held their share of the one memory budget until their timeout.

**Fix.** Writes of rows take at most 3/4 of the budget.

**Test.** `MemoryBudgetTest`.

**Cost.** A quarter less memory for concurrent writes. One source's waiting writes can still make a gateway refuse those of others.
