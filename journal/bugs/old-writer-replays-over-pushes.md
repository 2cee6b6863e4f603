# After the upgrade, a writer that resumed behind another undid pushes

**Found by** an independent test of upgrades.

**Symptom.** The older generation served a record that a push had repaired under 0.3.0.

**Cause.** A resumed writer was not compared with the offsets that other writers had saved, and a record beats a push of its millisecond.

**Fix.** Below those offsets, `EarlierOrders` skips a record that the stored row superseded under the order of 0.3.0. The writer of a generation that feeds another is refused instead, because one lookup cannot answer for both. A checkpoint that lacks one partition no longer loses the later ones.

**Test.** `IngestModelTest.noReplayServesAnEarlierRecordAfterTheOrderChanged`, and `RecordOrderTest.feederThatIsBehindAnotherWriterOfAnEarlierReleaseNeedsAnOption`.

**Cost.** That refusal, whose remedy is a new writer with `--start-from`, or `--replay-old-offsets`.
