# The console cannot send a null request field

**Found by** an independent test of the console.

**How it showed.** The refusal said to pass null, but the form could only send text.

**Cause.** Each line needed `=`.

**Fix.** A name alone is null, as in `genlock get --request FIELD`.

**Test.** `ConsoleEndToEndTest.lookupSendsNullForANameWithoutAValue`.

**Cost.** None.
