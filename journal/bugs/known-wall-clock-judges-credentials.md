# A registry node whose clock is behind accepts an expired token

**Found by** a review of the known limits.

**How it showed.** With its wall clock set back an hour, a registry node served its metrics to an expired token.

**Cause.** Only the other kinds of node judged tokens by cluster time.

**Fix.** A registry node does so too, once it knows that time.

**Test.** Its case, which needs libfaketime. The repository has no test of it.

**Cost.** None.
