# The loader of 0.4.0 was refused despite `--max-null-fraction 1`

**Found by** an independent test of the clients, before the release.

**Cause.** The registry applied the new value checks to every replace load that did not say that its caller had. The loader of 0.4.0 checks the values itself, and cannot say so.

**Fix.** The request now asks for the checks. The gateway and the constructors of the Java request do, and a request of 0.4.0 is treated as it was then.

**Test.** `ReplaceValueCheckTest.requestOfThePreviousReleaseIsNotCheckedAgain`.
