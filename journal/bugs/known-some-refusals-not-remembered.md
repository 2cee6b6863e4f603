# A refused erasure takes effect when it is repeated under its key

**Found by** a review of the known limits.

**How it showed.** An erasure was refused because its entity did not exist. Repeated under the same key later, it erased a row.

**Cause.** Refusals of erasures and replace loads were not logged, because they can quote keys or rows.

**Fix.** Such a refusal is logged with its code and a fixed text. The first caller still gets the full text.

**Test.** `CoordinatorTest.refusedErasureStaysRefusedUnderItsKey`.

**Cost.** One log entry for each such refusal.
