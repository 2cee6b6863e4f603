# Lookup showed old values under the current epoch

**Found by** an independent tester of the console.

**Symptom.** The header advanced to the epoch of a promotion above a result from before it.

**Cause.** The header showed the epoch of the page's periodic request, which does not repeat the read.

**Fix.** The result states its own manifest, epoch and time, and the header states none. Repeating the read was rejected, as it would count as a model's reads.

**Test.** `ConsoleEndToEndTest.lookupReadsTheKeyAsTypedAndStatesWhatItRead`, in Chromium.

**Cost.** None.
