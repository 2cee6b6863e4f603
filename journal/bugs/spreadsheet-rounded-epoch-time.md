# Epoch times that a spreadsheet had rounded were accepted

**Found by** an independent tester of file input and training sets.

**Symptom.** `1.7676E+12` moved rows by up to 83 minutes.

**Cause.** Only integers and string keys were checked for that form.

**Fix.** The text of every timestamp is checked too.

**Test.** `InputAccountingTest.epochTimeThatASpreadsheetRoundedIsRefused`.

**Cost.** None.
