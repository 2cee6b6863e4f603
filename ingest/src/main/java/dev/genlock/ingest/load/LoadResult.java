package dev.genlock.ingest.load;

import dev.genlock.core.profile.ColumnComparison;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sealed load, or a dry run. That has epoch 0, and counts no superseded or deleted rows.
 *
 * @param rowCount the rows in the files, including those that a newer row of their key supersedes
 * @param supersededRowCount see {@link dev.genlock.client.WriteResult}
 * @param deletedRowCount the stored rows that a replace deleted
 * @param dataVersion the version that a replace made, or null for a merge
 * @param ignoredColumns the files' columns that the source does not declare
 */
public record LoadResult(
    int fileCount,
    long rowCount,
    long supersededRowCount,
    long deletedRowCount,
    @Nullable Integer dataVersion,
    List<String> ignoredColumns,
    long epoch,
    List<String> warnings,
    List<ColumnComparison> columns) {}
