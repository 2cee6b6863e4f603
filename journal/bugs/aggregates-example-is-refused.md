# The first example of aggregates ended in a refusal

**Found by** an independent test of the manual.

**Symptom.** It promoted an export that was older than `max_lag: 1m`, before any producer ran.

**Cause.** The order of its steps, and a load that dropped the earlier history silently.

**Fix.** The example writes its own current events and has `max_lag: 1d`. A load that moves the start forward [warns](next-load-silently-discards-history.md).

**Test.** The example was run as printed. The original reproduction saves the definitions as `features.yaml`, which the page now calls `orders.yaml`, so a copy with that name was run.

**Cost.** None.
