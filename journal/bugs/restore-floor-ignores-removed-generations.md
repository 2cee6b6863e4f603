# Not reproduced: a restore's number floor ignores generations that gc removed

**Suspected** in a review of the code.

**Result.** `GenerationIndex.allIds` keeps the last number of each removed run, a backup saves it, and the floor is computed from it.

**Test.** `RestoredCatalogTest.numberFloorCoversGenerationsThatGcRemoved` passed without any change.
