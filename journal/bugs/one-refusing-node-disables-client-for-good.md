# One node that refused a token disabled clients for good

**Found by** an independent tester of the clients.

**How it showed.** After a restart of their metadata node, up to 10 of 100 clients failed every call with `UNAUTHENTICATED`, also once the cause was gone.

**Cause.** Any link's refusal between a subscription's update and its first pong set the client-wide refusal, which only the next subscription clears. One refusing address also failed `connect`.

**Fix.** Only a pending subscription sets it, once three nodes or all have failed.

**Test.** `RefusedTokenTest`.

**Cost.** A wrong token takes up to three connections to report.
