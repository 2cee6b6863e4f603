# The console rounded int64 values in some browsers

**Found by** an independent tester of the console.

**How it showed.** Without `JSON.rawJSON`, Lookup could not keep the digits of a value.

**Cause.** It relied on that function.

**Fix.** It quotes the reply's numbers before it parses them.

**Test.** `ConsoleEndToEndTest.vectorKeepsItsDigitsInABrowserWithoutRawJson`.

**Cost.** None.
