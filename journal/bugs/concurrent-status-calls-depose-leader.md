# Concurrent `status` calls depose the leader

**Found by** an independent test of overload.

**How it showed.** 200 callers of `GET /v1/status` caused six elections in 26 s.

**Cause.** Each call and each retry surveyed all stores, and lease requests waited behind the replies.

**Fix.** `QueryQueue` runs two surveys of the whole cluster at a time, and 32 partial ones. Equal queries that wait share the next run, never one that began before they arrived, so a status still shows every acknowledged change. A client shares its calls for the whole status likewise, because those replies use its connection for reads.

**Test.** `CoordinatorTest.concurrentStatusCallsShareTheirSurveys`.

**Cost.** With more than two callers, a `status` can wait for an earlier survey.
