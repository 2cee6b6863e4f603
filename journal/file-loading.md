# Reading files for a load

## Problem

No row may be written before all are valid, memory must stay bounded, nothing may be misread
silently, and Parquet must load at 500,000 rows/s.

## One pass

This replaces the two passes below. Validated blocks go to unnamed temporary files, one for each thread, and the write phase only reads them back. Ties are found in those files too.
A Parquet column that needs no conversion reaches `RowWriter` through a `VectorCursor`. Keys, times and all other values take the path of CSV and JSON, so every check and message exists once.

CPU time of the command for a replace of 10M rows with ten columns, one of them a string, on 11 cores that other jobs also used:

| Version | User and system time, s |
|---|---|
| Two passes | 56.4, one run |
| One pass, cursors, and a hash table instead of a sort for ties | 40.8, 37.0 |
| Also no hash of a queue key for each row in the client, and with the value checks | 35.9, one run. The client's loop fell from 5.8 to 4.5 s. |

The three changes of the second row were not measured apart. The class archive saves another 0.7 to 0.9 s of wall time: a load of one row took 3.8 and 3.3 s without it, and 3.1 and 2.4 s with it.

What is left, from one profile, in seconds of CPU:

| Part | Seconds | What stands in the way |
|---|---|---|
| JIT compilation | 6.1 | Each command starts a JVM. Loading several sources in one command shares it. |
| Copying values from vectors | 5.4 | The driver checks each access, and makes one JNI call for each string (2.0). Its vectors' memory is not public. |
| The client's loop | 4.5 | It is serial: it splits rows by shard, and copies each row three more times on the way to the socket. |
| Statistics, tie hashes and the temporary files | 2.7 | |
| DuckDB's decoding, on the reading threads | 1.6 | |

On quiet cores the stores get their first row after about 3.7 s. Writing cannot overlap validation, because a replace begins with its as-of time and its size, which only the last row settles.
A file with a list, bytes or a decimal still goes through JDBC, since the driver's vectors lack lists and blobs.

## Two passes


Spooling encoded rows to a temporary file would parse once, but needs several GB in a directory that
may be memory-backed. The files are read twice instead, and the passes are compared by a checksum.
Validation costs about a fifth of the time, and the second pass overlaps with the writes.

## What DuckDB 1.5.6 may decide

DuckDB now reads only Parquet; [input-accounting.md](input-accounting.md) says why. This section describes the first design.

Only how bytes split into cells, objects and columns. The declared types and header names are known,
so its sniffer is off, and values are converted by the rules that the HTTP API uses. The first
version trusted it further, and tests showed these faults:

| Input | What happened | Now |
|---|---|---|
| A truncated `.csv.gz` | Read without an error | Java reads the stream through first |
| A quote that is never closed, with `null_padding` | The cell and the rest of the file were dropped, leaving a short row | A pass in Java finds it and names the line |
| Malformed JSON after 200,000 good lines, streamed | The driver reported only "Invalid result set" | Each streamed result is checked against an independent count, or rerun as an aggregate that gives the real error |
| Malformed JSON in line 1 | Reported as line 2 | The line is found in Java |
| Mixed line ends; a byte order mark in JSON | Refused, the first as an "invalid state" | Read from a normalized copy |
| One appender used by several threads under a lock | Refused | One appender per block |

Of 124 spellings of two sample files, 89 gave the expected rows, 25 were refused, and 10 held changed
content or spacing and were loaded as typed. None was misread. Day-first dates and decimal commas are refused
and not guessed.

## Speed

10M rows of 10 columns, on a 32-core VM shared with other jobs:

| Setup | Time |
|---|---|
| Command and cluster on the same 8 cores | 34.6 and 31.8 s |
| Command on 8 other cores | 21.1 s |
| Validation alone | 5.70, 5.76, 5.09 s (26.2, 27.8, 23.9 s of user CPU) |
| The same without coercing values that already have their type, which was 27% of the samples | 5.42, 4.57, 4.48 s (24.2, 19.9, 19.0 s) |

After that change, 40M rows took 70.7 s on an unpinned cluster. The write pass is limited by the store
nodes' protocol thread, at about 1.5 µs per source row with one view, so the driver's chunk API, which
lacks lists and blobs, was not tried.

## Replace

Deleting every row that does not carry the load's created time would need no key set. It is wrong when
a file has the key but the stored row is newer than the file's. The keys are anti-joined in DuckDB.

Dating every tombstone at the inferred snapshot time would make a replace with the wrong file
permanent, since the right file's older rows would lose to it. Only a stated `--as-of` does that.
