# An ordinary update stopped the node on a table with `REPLICA IDENTITY FULL`

**Found by** an independent test of the fixes for streams.

**Symptom.** The table's only nullable column was an array, and its first update left that null.

**Cause.** The first fix of `debezium-large-text-array-becomes-null` took only an old value in a nullable column as proof of the identity.

**Fix.** An update's old row also proves it if it has a value besides the key, and no changed column in which Debezium could have filled in a null, 0 or default.

**Test.** `ChangeStreamTest.nullArrayThatStaysNullIsRealIfTheOldRowHasAllOtherValues`.

**Cost.** An index identity with every declared column that is not null passes for a full one.
