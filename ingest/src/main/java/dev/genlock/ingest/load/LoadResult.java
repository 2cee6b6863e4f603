package dev.genlock.ingest.load;

import java.util.List;

/**
 * A sealed load.
 *
 * @param rowCount the rows in the files, including those that a newer row of their key supersedes
 * @param deletedRowCount the stored rows that a replace deleted
 * @param ignoredColumns the files' columns that the source does not declare
 */
public record LoadResult(
    int fileCount,
    long rowCount,
    long deletedRowCount,
    List<String> ignoredColumns,
    long epoch,
    List<String> warnings) {}
