# Explanations exhausted a gateway's heap

**Found by** an independent tester of the clients.

**How it showed.** 16 concurrent reads with `explain` over 64 views of a 1 MB row ended a gateway of 1 GB.

**Cause.** `Explainer` kept the source rows of all views, and reserved memory for none.

**Fix.** It explains one view after another, keeps one row, and reserves memory for the largest.

**Test.** `RequestMemoryTest`.

**Cost.** None.
