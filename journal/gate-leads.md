# Suspected bugs of the gate and the ingest node that did not reproduce

| Lead | Tried | Result |
|---|---|---|
| A writer that resumes without positions after a replace records no gap | `InputContinuityTest.writerThatResumesWithoutPositionsLongAfterASnapshotLeavesAGap`, for writers that had positions and that had none | Both leave a gap. |
| An ingest node loses records when its token expires | One run with a broker, a TLS cluster of three stores, and 4,000 records at 20 a second | With a replaced token file the node continued. Without one it exited with code 3 and named the expiry, and resumed after a restart. |
| The same, when certificates are renewed | In that run, `credentials renew` and a restart of each store and the registry | The node continued. The source ended with 4,000 rows and no gap. |

The leads about old exports and an older `--as-of` [were real](bugs/reloaded-export-ends-later-gap.md).

## A search before release 0.4.0

It took about 45 minutes, on real processes with one store node and a real broker. It found [a lost delete](bugs/delete-loses-to-earlier-row.md), [misread partition values](bugs/known-delta-partition-values-wrong.md),
and a printed declaration that is refused until a future row's time, which the refusal now says.

| Tried | Result |
|---|---|
| 27 scripted cases of rollbacks and corrections, with replace loads, data rollbacks, erasure, expiry, retirement and a reshard | Two rollbacks passed by design: after a correction of only the newer generation that keeps the event time, and after a row that is dated before an earlier declaration. |
| Four minutes each of random plain and Debezium records against a table, with corrections, replace loads, data rollbacks, erasures, reshards, restarts and replays | No difference in about 1,400 steps |
| A backup and restore under a Debezium stream, with later deletes and erasures, and then a truncation | The rows were right, and the printed remedies worked. |
