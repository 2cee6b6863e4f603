# A decimal label was rounded to float32

**Found by** an independent tester of file input.

**How it showed.** By reading the code: 19.99 in one Parquet file would become 19.98999977 if another file's column is `FLOAT`.

**Cause.** The round trip to the decimal's scale rounds the error off again.

**Fix.** A conversion to `FLOAT` must also agree with that to `DOUBLE`.

**Test.** `TrainingSetBuilderTest.labelsKeepTheirValuesIfTheirTypesDifferBetweenFiles`.

**Cost.** None.
