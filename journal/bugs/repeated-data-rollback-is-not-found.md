# A repeated data rollback reports `NOT_FOUND`

**Found by** an independent test of repeated requests.

**How it showed.** After 16 later loads, a rollback that was repeated under its key gave 404, although it had succeeded.

**Cause.** The saved reply is that of its start, and the registry kept only the last 16 results of a source.

**Fix.** The results of the last 16 rollbacks stay too, however many loads follow.

**Test.** `DataVersionTest.resultOfARollbackOutlastsThoseOfLaterLoads`.

**Cost.** A new stored field, empty in older data. The 404 remains after 16 later rollbacks of the same source.
