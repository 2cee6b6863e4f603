# A slow registry raised the epoch twice a second

**Found by** an independent test of slow registry disks.

**Symptom.** From a sync time of 100 ms the epoch rose without end, so `--expect-epoch` was always refused.

**Cause.** Late grants made the delegates pledge. The leader ended the pledges with a new term, in which they pledged again.

**Fix.** A delegate reports whether a grant was late within the last lease time. The leader ends a first pledge at once, as after an outage. It ends those that return only when a pledged delegate reports timely grants.

**Test.** `LeaseDelegateTest.lateGrantsRaiseNoEpochAndThePledgesEndAfterThem`, with delays of 250 to 600 ms.

**Cost.** While the registry is slow, and for 3 s afterwards, the loss of most delegates' disks needs an operator; before, it did for most of that time. With a delay of 150 ms only single grants are late, and the epoch rose twice in 20 s.
