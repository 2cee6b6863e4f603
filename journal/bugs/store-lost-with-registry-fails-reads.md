# Reads fail if one of few store nodes fails together with the registry

**Open.** Found by the simulator's tests of the lease delegates.

**Cause.** Until they have pledged, up to four delegates extend a lease only all together, because any one of them may confirm an epoch.

**Attempt.** A full quorum of two of three passed this bug's test. A confirmation then needs two delegates, so `LeaseDelegateTest.changesNeedOnlyOneDelegateUnlessTheyHaveRunWithoutTheRegistry` failed: after the loss of two disks, no write succeeded without an operator. It was reverted.

**Why no fix keeps both.** Two delegates that hear nobody cannot tell whether the third and the registry are dead or cut off. Those two cannot tell it of them either. Only one side may continue.

**Test.** `LeaseDelegateTest.lossOfOneOfThreeStoresTogetherWithTheRegistryFailsNoRead`, expected to fail.
