# `cluster up` took a refused token for shards without a primary

**Found by** an independent tester.

**How it showed.** After `token rotate-key --revoke-all`, the command waited 180 s and named the wrong cause.

**Cause.** Its probe treated every status but 200 as unavailability.

**Fix.** If the gateway answers 401 for 3 s, the command fails and prints the `token issue` that replaces the admin token.

**Test.** `RefusedTokenEndToEndTest`.

**Cost.** One more request at each start of a secure cluster.
