# Keys that LibreOffice had rounded were loaded

**Found by** an independent tester of file input and training sets.

**Symptom.** Different ids merged under `1.23456789012346E+018`.

**Cause.** The pattern knew only Excel's form with a decimal point.

**Fix.** It also matches 15 digits, a three-digit exponent and a decimal comma.

**Test.** `InputAccountingTest.keyThatASpreadsheetRoundedIsRefusedAsAString`.

**Cost.** None.
