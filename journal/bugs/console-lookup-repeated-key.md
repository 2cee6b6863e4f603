# Lookup used the last of a repeated key

**Found by** an independent tester of the console.

**Symptom.** Two lines with one key name showed only the second entity.

**Cause.** `Object.fromEntries` keeps the last entry.

**Fix.** A repeated name is refused.

**Test.** `ConsoleEndToEndTest.lookupReadsTheKeyAsTypedAndStatesWhatItRead`, in Chromium.

**Cost.** None.
