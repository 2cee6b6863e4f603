# The steps of a restore lost an older generation's longer retention

**Found by** an independent test of restores. It came with the fix of [outdated-retention-drops-rows](known-outdated-retention-drops-rows.md).

**Symptom.** After the backup, a retention had been lengthened and then a column added. The operator followed the manual, and the older generation's rows expired by the backup's retention.

**Cause.** That fix had changed step 4 from repeating each `apply` to applying the current definitions, which touch only the newest generation. The declaration of step 6 then resumed the expiry.

**Fix.** Step 4 again repeats each `apply`, as in 0.4.0. The find's control follows that step, and keeps the rows. No code changed: a declaration states that nothing is missing, and the restored cluster cannot know of an apply that was left out.
