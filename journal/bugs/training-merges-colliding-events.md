# A training set merged two events of different keys in a later grouping

**Found by** an independent test of clients and connectors. It has the cause, the fix and the test of [the same bug in loads](load-merges-colliding-events.md).
