# The console collapsed whitespace

**Found by** an independent tester of the console.

**Symptom.** Strings and expressions that differ only in spaces looked equal.

**Cause.** `code` elements inherited the collapsing of their table cell.

**Fix.** They preserve whitespace.

**Test.** `ConsoleEndToEndTest.lookupReadsTheKeyAsTypedAndStatesWhatItRead`, in Chromium.

**Cost.** None.
