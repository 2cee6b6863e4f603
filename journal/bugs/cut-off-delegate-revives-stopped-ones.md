# A cut-off delegate revived paused ones that were confirmed stopped

**Found by** reading the fix of [sequential-pauses-end-reads-in-outage](sequential-pauses-end-reads-in-outage.md), and reproduced in the simulator.

**Symptom.** Of five delegates, one ran behind a cut and three were paused. After `node confirm-stopped` for those three, a deletion was acknowledged. They resumed, and got leases on the epoch before it.

**Cause.** The grant of any one delegate let a paused one grant again.

**Fix.** It needs the grants of a majority. Paused delegates grant nothing, so that majority ran all along, and intersects every set that can have confirmed an epoch.

**Test.** `LeaseDelegateTest.cutOffDelegateDoesNotReviveThoseThatWereTakenForStopped`.

**Cost.** [paused-delegates-wait-for-registry](paused-delegates-wait-for-registry.md) now applies whenever no majority keeps running, not only if all pause. A revived delegate that is later taken for stopped is one that runs behind a cut, for which no fix exists.
