# Bug: reapplied-narrow-source-is-not-fed

**Found by** an independent tester of the rollback gate.

**Symptom.** A retired definition was applied again and filled once. A rollback landed on it, although the producer still wrote the wider generation.

**Cause.** The new generation had the highest id, so nothing fed it and nothing was compared with it.

**Fix.** A generation with the definition of a retired one is compared with the older ones from its creation on. Feeding is unchanged, so the producer must write it.

**Test.** `ProducerMoveContinuityTest.narrowDefinitionThatIsAppliedAgainIsFedOrLags`.

**Cost.** See [the complete comparison](../complete-comparison.md) for the mechanism and its cost.
