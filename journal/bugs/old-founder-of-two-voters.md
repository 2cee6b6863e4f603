# An old copy of the first of two voters waited for ever, or led alone

**Found by** an independent tester of the registry, as a lead.

**How it showed.** A real Ratis group had grown from one voter to two, and the first restarted from a copy of its time alone. With the longer address list it waited without end, and its log suggested `--vouch-for-disk`. With only its own address it led, without the later entries.

**Cause.** Only a report of three voters stopped it. And a voter sent reports only while it started, so the second never told the first.

**Fix.** A report of two voters stops it too. It exits and names `genlock salvage`, because the second voter alone cannot add it again. The voters of a group that began as one keep sending their reports to the founder.

**Test.** `RatisLogTest.copyOfTheFounderOfTwoVotersStopsAndNamesTheRemedy` and `copyOfTheFounderThatListsOnlyItselfIsStoppedByTheSecondVoter`.

**Cost.** Ten small messages a second from each added voter. A copy with only its own address that no other voter reaches is like any sole voter's copy: it leads, and [store nodes refuse it](stores-obey-older-registry.md).
