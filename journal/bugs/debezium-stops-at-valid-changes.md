# A change stream stopped at valid changes, or named a remedy that could not work

**Found by** streaming 100 pairs of a PostgreSQL type and a value through Debezium 3.7.

| Symptom | Cause | Fix |
|---|---|---|
| Under `REPLICA IDENTITY FULL`, the update that corrected an infinite `timestamp` stopped the node again. | Parsing threw at a value that is out of range, also in the old row. | Such a value becomes an `OutOfRangeValue`, which fails only a row that stores it. |
| Every value of a `numeric(3, -2)` column stopped the node. | Debezium states a negative scale as 2,048 more, and the limit was 1,000. | The limit is PostgreSQL's, 16,383. |
| A `time` that was declared as `int64` stopped the node under `time.precision.mode=isostring`, and the message named the decimal settings. | All text in a numeric column counted as a possible decimal in Base64. | Text that cannot be Base64 gets the remedy of declaring a `string`. |

**Test.** `ChangeStreamTypesEndToEndTest` showed the first two. `ChangeStreamTest.infiniteTimeStopsTheNodeOnlyInTheNewRow` and `valueThatCannotBeKnownStopsTheNode` show the first and the third.

**Not detectable.** Debezium sends null for a column of the type `name` after the snapshot, and for a `numeric[]` with a `NaN`. Nothing in the record tells these from a real null.

**Unchanged.** A `bytea` that is declared as `string` is served in Base64 from JSON. Decoding it would change the values of existing generations.
