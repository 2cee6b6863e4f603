# A slow registry disk hides a promoted manifest

**Found by** an independent test of the lease delegates.

**How it showed.** With syncs of 350 ms on the leader, a promotion succeeded, but no gateway could open its manifest.

**Cause.** Every grant was late. A store node then asked only the delegates for a manifest, and the delegates fetched none.

**Fix.** Delegates fetch manifests however late the registry is. A node that no delegate answers asks the registry.

**Test.** `LeaseDelegateTest.manifestThatIsPromotedWhileEveryGrantIsLateCanBeFetched`.

**Cost.** During an outage, a delegate with a backlog repeats its failed fetches.
