# Store nodes could not find voters that were added later

**Found by** an independent tester.

**How it showed.** After a registry had grown from one voter to three, the death of the first stopped all reads and writes, although the others elected a leader.

**Cause.** A store node tried only its configured addresses, and those that a live node redirected it to.

**Fix.** From cluster version 3 on, the leader sends `Voters` on each connection and after each change. Store nodes look for the leader at those addresses too. Witnesses and reference clocks keep the configured list.

**Test.** `LastingFaultTest.storesFindVotersThatWereAddedAfterTheirStart`.

**Cost.** One new message. A store node that restarts still needs one live address in `--registry`.
