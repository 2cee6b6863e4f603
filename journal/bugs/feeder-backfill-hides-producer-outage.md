# A backfill of a wider generation hid the outage of the old one's producer

**Found by** an independent test of the gate.

**Symptom.** Old rows that changed nothing in the fed generation kept its gate open.

**Cause.** The registry copied a feeder's pushes to every fed generation.

**Fix.** It copies none. The shards of a fed generation record the pushes that advance its own keys.

**Test.** `UnprovedProgressTest.pushesThatAdvanceOnlyTheFeeder*`.

**Cost.** None.
