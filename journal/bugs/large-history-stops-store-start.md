# A large history kept store nodes from starting before `cluster upgrade`

**Found by** an independent tester of upgrades.

**How it showed.** After mass promotions with long names, a store node exited with `LIMIT_EXCEEDED` at every start.

**Cause.** The [history check](old-registry-copy-wipes-stores-before-upgrade.md) asked for 1,000 entries, which did not fit into a reply.

**Fix.** It asks for 256, and halves that number after each such refusal.

**Test.** `HistoryCheckTest`.

**Cost.** A few more queries in that case.
