# A late snapshot chunk made a follower forget its list of voters

**Found by** a review of what [truncation-forgets-new-voters](truncation-forgets-new-voters.md) had left.

**Symptom.** A real Ratis follower whose log named four voters used three after a late chunk of the present leader. If the later list was being applied just then, the follower failed on its file of voters.

**Cause.** Ratis adopts the list of every snapshot request, and removes all later ones.

**Fix.** `FollowerCorrections` drops the request's list if the follower's later one is committed, or is of the leader's term.

**Test.** `GuardedRatisTest.lateSnapshotChunkKeepsALaterListOfVoters`. The test after it checks that a deposed leader's list is still replaced.

**The other suspicion** was a term that ends between a truncation and its repeated append. It was analysed, not run. The follower then ignores the list in its last entry, which it has not acknowledged, until the next leader's first entry brings a list.
So it is one change behind, and `RatisGroup.addVoter` changes one address at a time. If a voter is added, every old majority intersects every new one, and a member of both that holds later entries refuses its vote.
If a voter is replaced, that holds too unless the replaced disk runs again.
