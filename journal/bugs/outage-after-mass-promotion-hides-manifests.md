# An outage right after a promotion leaves its manifests unreadable

**Found by** an independent test of the lease delegates.

**How it showed.** The registry was killed 2 s after a promotion of 600 manifests. Gateways could open few of them until it returned.

**Cause.** The reply waited until the delegates had the epoch, but they fetched its manifests afterwards, 100 a second and all in one order.

**Fix.** Each delegate reports the manifests that it has yet to fetch, and `ManifestWait` delays the reply to a promotion, admission or rollback until two live delegates hold each of its manifests. Delegates fetch as soon as they receive a change, the newest first, and each from another offset.

A single epoch of completeness would have been a smaller report, but an urgent rollback would then wait behind an earlier mass promotion. The pace stays, because it protects the latency of reads.

**Test.** `LeaseDelegateTest.acknowledgedPromotionOfManyManifestsIsReadableWithoutTheRegistry`.

**Cost.** The change takes effect as before. Its reply waits one more round trip for a new manifest. By the pace, it waits about 4 ms for each of many new manifests with five delegates, and 7 ms with three. A changed message between store and registry nodes.
