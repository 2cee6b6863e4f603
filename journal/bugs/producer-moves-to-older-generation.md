# Bug: producer-moves-to-older-generation

**Found by** an independent tester of the rollback gate.

**Symptom.** After a revert, a rollback landed on the generation that the producer had left.

**Cause.** A generation was compared only with those of higher ids.

**Fix.** It is also compared with older ones, from its first route or a revert on.

**Test.** `ProducerMoveContinuityTest.generationLagsOnceItsProducerReturnsToAnOlderOne`, `GenerationComparisonTest.generationThatItsProducerHasLeftForAnOlderOneIsRefused`.

**Cost.** See [the complete comparison](../complete-comparison.md) for the mechanism and its cost.
