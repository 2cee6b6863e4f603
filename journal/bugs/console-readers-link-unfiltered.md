# The console's Readers link opened an unfiltered list

**Found by** an independent tester of the console.

**Symptom.** The count of readers of one generation linked to the routes of all generations of its view, with or without readers.

**Cause.** The link carried no filter, and the view's page ignored filters.

**Fix.** The link filters by the generation and `state:open`, which matches a route that a process has open.

**Test.** `ConsoleEndToEndTest.readersLinkListsOnlyTheReadersOfItsGeneration`. Its first form failed on the table's placeholder row, and was corrected to wait for the page.

**Cost.** None.
