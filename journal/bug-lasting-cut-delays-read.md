# A lasting cut of a peer port delays a read (open)

**Found by** simulator seed 150010098 at 6aa613dc, one of at least 13,000.

**Symptom.** During the cut, a read took 7 s although a connected majority should have served it.

**Cause.** Unknown.

**Fix.** None was attempted, for lack of time.

**Test.** `SimulationTest.majorityServesDuringALastingCutOfAPeerPort` is expected to fail.

**Cost.** None.
