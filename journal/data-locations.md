# S3, Delta Lake and Iceberg

**Problem.** The customer's files are in object storage, and often in a table format. Both were refused.

## Choices

Only the chosen designs were built.

| Question | Rejected | Chosen |
|---|---|---|
| Abstraction | An NIO file system for S3 has to imitate renames and directories, and hides which operations are atomic. | `DataLocation`, with atomic writes and exclusive creation. File discovery was ported to it, so the rules for globs and markers exist once. |
| Parquet in S3 | DuckDB's `httpfs` is an extension that must be downloaded, and has credentials of its own. The footer checks need the file too. | Download to `java.io.tmpdir`. It costs the input's size in temporary space, and reading starts only after the last download. |
| Tables | Asking the libraries for a list of files, and reading those with DuckDB, is faster. It would mean writing deletion vectors, equality deletes and column mapping again. | The libraries' row readers, one data file per thread, over ranged reads. |
| An Iceberg table's directory | Taking the newest metadata file can read a commit that the catalog refused. | Only Hadoop tables are opened by directory. Others need the metadata file. |
| Packaging | A module for each format would share almost all of its 76 MB, which is mostly Hadoop and parquet-java. | One optional directory, on the class path of `load` and `training-set` only. |
| Test server | SeaweedFS needs several ports, and was not tried. | MinIO, which needs one. |

## What went wrong

- MinIO drops the connection after it refuses a conditional put, without saying so. With 16 concurrent creations, all three attempts of one request took such a connection from the pool. Conditional puts now send `Connection: close`.
- Markers were first looked up by listing the prefixes `_` and `.`. MinIO refuses the second. Each directory is now listed once.
- Iceberg's `GenericReader` passes no name mapping to the file reader, so `IcebergReader` does that itself.

## Checked by hand

A Delta table from delta-rs 1.5.0, with a checkpoint, a delete, an update and partition values such as `x/y%z=é`, and an Iceberg table from PyIceberg 0.11.1, each of about 1M rows, loaded with the writers' own row counts. Four keys of each were read back.
The Delta table was also read from MinIO, by `load` and `training-set`. A load took 9 to 13 s and about 20 s of CPU, on an overloaded machine.

Nothing was run against Amazon's S3. Credentials that cover only one prefix, redirects between regions and roles are therefore untested.
