# Accounting for every file and record

## Problem

A load sealed after skipping input, and a replace then deleted the skipped keys. DuckDB's `glob` omitted linked and unreadable directories. Its JSON reader took an
array cut after a comma for complete. Its `skip` counted records where the header search counted lines, so a title of three lines cost two rows. Two stray quotes in
a TSV file made one cell of several rows. A Delta table's directory was read with its superseded files.

## Text files

| Option | Result |
|---|---|
| Keep DuckDB, and add one more check in Java for each fault | Not built. Java already read each CSV file twice to check DuckDB, and copied some files. |
| Parse in Java with Jackson and Commons CSV (chosen) | One pass, exact line numbers, no copy. The quote counter and the line-end scan are deleted. |

Validation of 1M rows of 10 columns, including the JVM's start and the search for ties; three alternating runs on 3 cores of a busy shared machine:

| File | Before, s | After, s |
|---|---|---|
| CSV | 9.3, 11.7, 13.0 | 5.9, 6.9, 6.6 |
| JSON Lines | 6.8, 7.4, 7.3 | 7.9, 7.1, 6.9 |

Commons Compress reads gzip, because the JDK's stream takes a damaged header of a later member for the end of the file. A test cuts a file of two members at every byte.

Stray quotes cannot be told from quoting by syntax. Counting separators would refuse ordinary prose with commas, so the lines of a cell count as rows only if their keys and
times are valid. Such a file is refused until `--quoting` says what it means; reading it as unquoted would misread a file that quotes rows on purpose. The same test finds a row
above the header. Spark's backslash escape is refused and not offered as an option: Commons CSV would also turn the `\n` of an unquoted `C:\new` into a line feed.

Accepting every empty file would let a failed export delete keys in a replace, so only names that Spark, Hive and Dask give to a task's output may be empty.

## Table formats

Reading their current rows needs a client for each format, including deletion vectors. They are refused. Every directory above a file is checked, because a shell expands
`table/*.parquet` to names that look like any others.

## Ties

The store orders rows of equal times by their bytes, so that writes commute. A file's order has to be decided before the rows are sent.

| Option | Result |
|---|---|
| Created time = load time + row index | Not built. 40M rows reach 40 s into the future, where they beat a later correction. It cannot order an explicit created time that ties. |
| A sequence number in the row header | Not built. It costs memory in every stored row, and a new format. |
| Send only the last row of a tie (chosen) | The first pass appends each row's key, times and position to a DuckDB table, which can spill. |

That costs about 1 µs of CPU per row: validating 5M Parquet rows went from 3.7, 3.8, 3.8 s to 6.9, 7.1, 7.7 s, and the whole load into one store node from 14.1, 11.9, 13.2 s to
17.2, 14.3, 14.8 s (same machine; the two builds also differ in the store). In isolation, appending took 3.1 s of CPU and grouping 1.2 s. One appender per 500,000 rows instead of per
5,000 gained nothing (3.2 s). Sorting a 64-bit hash per row in the heap took 0.7 s, but needs 8 bytes per row without a bound, and a third pass to confirm a tie.

That cost made Parquet loads 12 to 22% slower than the last release, so the hashes were built after all, as a filter before DuckDB. Files without ties, the usual snapshot, never reach DuckDB.
Files with ties pay a third pass. The hashes are bounded by a quarter of the heap, beyond which every row goes to DuckDB as before.

A training set ranks rows by their position directly. Python splits a frame into requests and does not know the source's types, so its dry run returns each row's identity.
