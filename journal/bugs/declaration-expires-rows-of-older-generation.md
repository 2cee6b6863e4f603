# The steps of a restore lost an older generation's longer retention

**Found by** an independent test of restores. It came with the fix of [outdated-retention-drops-rows](known-outdated-retention-drops-rows.md).

**Symptom.** After the backup, a retention had been lengthened and then a column added. The operator followed the manual, and the older generation's rows expired by the backup's retention.

**Cause.** That fix had changed step 4 from repeating each `apply` to applying the current definitions, which touch only the newest generation. The declaration of step 6 then resumed the expiry.

**Fix.** While its expiry is paused, the generation that a new one replaces takes the new retention if that is longer (`RetentionRules.adoptRetention`).

**First attempt.** Only the manual changed: step 4 again repeats each `apply`. That is still needed if the old cluster gave the older generation a longer retention than its successor, of which the restored cluster cannot know.

**Test.** `RestoredCatalogTest.olderGenerationResumesItsExpiryUnderTheLongerRetention`.

**Cost.** If only the new generation had the longer retention, the older one keeps more rows than it did. Applying its definition again shortens that.
