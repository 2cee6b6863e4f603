# Suspected bugs of the gate and the ingest node that did not reproduce

| Lead | Tried | Result |
|---|---|---|
| A writer that resumes without positions after a replace records no gap | `InputContinuityTest.writerThatResumesWithoutPositionsLongAfterASnapshotLeavesAGap`, for writers that had positions and that had none | Both leave a gap. |
| An ingest node loses records when its token expires | One run with a broker, a TLS cluster of three stores, and 4,000 records at 20 a second | With a replaced token file the node continued. Without one it exited with code 3 and named the expiry, and resumed after a restart. |
| The same, when certificates are renewed | In that run, `credentials renew` and a restart of each store and the registry | The node continued. The source ended with 4,000 rows and no gap. |

The leads about old exports and an older `--as-of` [were real](bugs/reloaded-export-ends-later-gap.md).
