# After a restart, rejections below the limit are a gap if many partitions have some (partly open)

**Found by** an independent tester, as a lead from the code. A unit test reproduced it.

**Symptom.** 95 rejections an hour became a gap after a restart with the share of markers that 100 partitions get, and 60 an hour with that of 1,000. With that of 20 partitions, 99 an hour did not.

**Cause.** All partitions that ever had a rejection shared 1,000 markers equally. Rejections that share a marker resume with its latest timestamp.

**Fix.** `RejectionWindow.allocateMarkers` shares them by the number of rejections that still count, so the count is exact up to 1,000 of those per topic.
Above that it can still be too high. An exact count needs 100 timestamps for each of up to 4,096 partitions, and a checkpoint holds 16,384 values.

**Test.** In `RejectionWindowTest`, `rareRejectionsOfOtherPartitionsMakeNoGapAfterARestart` passes, and `frequentRejectionsOfOtherPartitionsMakeNoGapAfterARestart` is expected to fail.
