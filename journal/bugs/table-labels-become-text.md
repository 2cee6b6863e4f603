# Label columns of a table lost their types

**Found by** an independent test of training sets.

**Symptom.** From a Delta Lake table, times, lists and bytes became text, and decimals doubles.

**Cause.** Table values were formatted as text, from which the type was guessed again.

**Fix.** A snapshot states its columns' types, and the text is converted back to them.

**Test.** `TableColumnTypeTest` and `DeltaReaderTest.columnsStateTheirTypes`.

**Cost.** A list of decimals stays JSON text, which keeps its digits.
