# An old copy of the founder's disk led alone

**Found by** an independent tester of the registry.

**Symptom.** A registry grew from one voter to three. Its first node, restored from before the growth, led with the old catalog and issued generation numbers again.

**Cause.** The restart gate refuses only messages, and a sole voter elects itself and commits without any.

**Fix.** While its gate is closed, a sole voter hides its leadership and its log from its own node and from the others. If another node of its group lists three voters, it quarantines its directory and rejoins under a new id.
It compares voters, not log positions, because its own elections make its log look newer.

**Test.** `RatisLogTest.copyOfTheFounderFromBeforeTheGrowthNeverLeads`.

**Cost.** A sole voter that is restarted with a longer address list waits until the new nodes answer. A copy that is started with only its own address cannot know of the growth until another voter contacts it.
