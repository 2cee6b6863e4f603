# A page's timeline lacks its changes, or has another's

**Found by** an independent test of the console.

**How it showed.** A request view had no promotions, and a deployment showed another deployment's watch.

**Cause.** A rollout did not name request views as subjects, and one entry listed the differing watches of many deployments.

**Fix.** It names them. Deployments share an entry of a watch only if they are in the same state.

**Test.** `PromotionWatchTest.historyOfARequestViewOrDeploymentHasOnlyItsOwnChanges`.

**Cost.** An entry for several deployments omits their counts, which `status` has.
