# The console's diff kept the previous pair's rows

**Found by** an independent tester of the console.

**Symptom.** While a reply was slow, the selectors named one pair of generations and the table showed another.

**Cause.** A new selection did not clear the rows.

**Fix.** It clears them.

**Test.** `ConsoleEndToEndTest.diffDropsItsRowsAsSoonAsAnotherPairIsSelected`.

**Cost.** None.
