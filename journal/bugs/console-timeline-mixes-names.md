# A source and a view of one name shared a timeline

**Found by** an independent tester of the console.

**Symptom.** A source's page listed `stop stats@1`, which had stopped the view `stats@1`.

**Cause.** The history names its subjects without their kind.

**Fix.** A page omits the entries whose action or form of subject belongs to another kind. `apply` and `gc` name both kinds, so from cluster version 3 on their entries store the kind of each subject. Earlier ones appear on both pages.

**Test.** `ConsoleEndToEndTest.timelineOfASourceOmitsTheChangesOfAViewWithItsName`.

**Cost.** None.
