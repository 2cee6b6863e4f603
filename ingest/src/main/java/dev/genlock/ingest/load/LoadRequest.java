package dev.genlock.ingest.load;

import dev.genlock.core.profile.ValueRules;
import dev.genlock.core.record.Copyable;
import dev.genlock.ingest.file.FileOptions;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of one load.
 *
 * @param patterns files, directories and globs
 * @param expectedRowCount the row count that the files must have, or null to trust them
 * @param asOf the time of the snapshot, or null for the newest event time in the files
 * @param maxDeleteFraction the highest share of the fresh rows that a replace deletes; null for 0.5
 * @param createdTimeColumn the column that orders rows with equal event times, or null for {@code
 *     _created_time} where a file has it
 * @param completeSince from when the files hold every event of an event source, or null
 * @param maxNullFraction the highest share of nulls in any column. With null, a replace refuses
 *     only a column without values in which the served rows have some.
 * @param dryRun true to check the files, their values and the memory, and write nothing
 */
@Copyable
public record LoadRequest(
    List<String> patterns,
    LoadMode mode,
    @Nullable Long expectedRowCount,
    @Nullable Instant asOf,
    @Nullable Double maxDeleteFraction,
    @Nullable String createdTimeColumn,
    FileOptions fileOptions,
    @Nullable Instant completeSince,
    @Nullable Double maxNullFraction,
    boolean dryRun)
    implements LoadRequestBuilder.With {
  public LoadRequest {
    ValueRules.checkMaxNullFraction("--max-null-fraction", maxNullFraction);
  }

  /** Returns a merge with no other options. */
  public static LoadRequest forPatterns(String... patterns) {
    return new LoadRequest(
        List.of(patterns),
        LoadMode.MERGE,
        null,
        null,
        null,
        null,
        FileOptions.DEFAULT,
        null,
        null,
        false);
  }
}
