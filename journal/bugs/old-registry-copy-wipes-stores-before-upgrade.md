# Before `cluster upgrade`, store nodes still followed an older copy of the registry

**Found by** an independent tester of the operator's tools.

**How it showed.** At cluster version 2, the store nodes were accepted after four refusals in all, and deleted the shards of a later reshard.

**Cause.** Without timelines only epochs were compared, and each refused registration raised the copy's epoch.

**Fix.** A saved position now has the cluster time of its first grant. A node without a timeline reads the registry's history before and after it registers. A failure or return of a node under an epoch that it has seen, dated after that time, shows that the epoch was issued again. Registries of 0.2.0 answer this query. A marker file that is written on a refusal was not chosen: a node that starts late is never refused.

**Test.** `RegistrySessionTest.registryThatHasIssuedTheSavedEpochAgainIsRefused`.

**Cost.** Two queries at each start below cluster version 3. A directory on which only 0.2.0 has run has no time, so for it only epochs are compared.
