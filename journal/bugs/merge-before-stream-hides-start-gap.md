# A merge load before the first stream hides its late start

**Found by** an independent tester of the latest fixes of the gate.

**Symptom.** A load is as of an hour ago, one current row is merged, and the node starts after records have expired. The promotion passed with 40 of 40 keys outdated.

**Cause.** Each merge load before the first stream covered all earlier time.

**Fix.** Only [the initial load](old-merge-load-makes-start-gap.md) does. Any other covers its date.

**Test.** `StreamStartContinuityTest.mergeLoadBeforeTheFirstStreamDoesNotHideItsLateStart`.

**Cost.** If one export is merged in several loads, the first needs a current date or `--as-of`, unless the stream starts at position 0.
