# Lookup trimmed a string key

**Found by** an independent tester of the console.

**Symptom.** `item_id=A1 ` with a trailing space showed the row of `A1`.

**Cause.** `parseKeys` trimmed the value.

**Fix.** The value is sent as typed, and shown in quotes above the result.

**Test.** `ConsoleEndToEndTest.lookupReadsTheKeyAsTypedAndStatesWhatItRead`, in Chromium.

**Cost.** None.
