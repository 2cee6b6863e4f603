# Real files against an independent computation

At 11975b9, on a local cluster of 3 registry and 3 store nodes, both files were loaded unchanged with `genlock load`. Generation 1 of each view passed columns through.
Generation 2 was applied after the load, so it was backfilled. A Python script (`csv`, `pyarrow`) computed each key's newest row and its features, and compared
values (exactly), statuses, generations and event times with `POST /v1/vectors` under both manifests. An absent key gave `NOT_FOUND`.

| File | Key, timestamp | Generation 2 | Rows | Keys | Mismatches in generations 1 and 2 |
|---|---|---|---|---|---|
| NYC green taxi trips, April 2020 (CSV) | `PULocationID`, `lpep_dropoff_datetime` | miles to km, fare plus tip, passengers plus 1, a flag as a boolean | 35,612 | 235 | 0 and 0 |
| Feast's `driver_stats.parquet` | `driver_id`, `event_timestamp` | a percentage, a product of two rates, trips per week | 1,807 | 5 | 0 and 0 |

The taxi vectors held 320 nulls in each generation. The load named the 14 and the 1 undeclared columns that it ignored. Two taxi zones have more than one row at their newest time,
and the script accepted any of them. For one, the served row was not the last in the file: a load does not order ties by line.
