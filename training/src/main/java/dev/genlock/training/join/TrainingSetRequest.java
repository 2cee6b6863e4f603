package dev.genlock.training.join;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.manifest.Manifest;
import dev.genlock.ingest.file.FileOptions;
import dev.genlock.location.DataLocation;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The inputs and outputs of one training set.
 *
 * @param entityPattern a file, directory or glob of entity rows
 * @param timeColumn the column of the entity rows that holds the time to read at
 * @param historyLocation the output of a history node, for the sources that {@code histories} lacks
 * @param logDeployment if not null, the features are those that this deployment logged there
 */
public record TrainingSetRequest(
    Manifest manifest,
    String entityPattern,
    String timeColumn,
    Map<GenerationName, History> histories,
    @Nullable DataLocation historyLocation,
    @Nullable String logDeployment,
    FileOptions fileOptions,
    DataLocation outputFile,
    DataLocation manifestFile) {
  /**
   * The files with all past rows of one source generation.
   *
   * @param createdTimeColumn null for {@code _created_time}, if the files have it
   * @param completeSince from when they hold every event of an event source; null for the oldest
   */
  public record History(
      List<String> patterns,
      List<Snapshot> snapshots,
      List<String> correctionPatterns,
      @Nullable String createdTimeColumn,
      @Nullable Instant completeSince) {
    /** Stands for the files of a history node. */
    static final History RECORDED = new History(List.of(), List.of(), null);

    public History(
        List<String> patterns, List<Snapshot> snapshots, @Nullable String createdTimeColumn) {
      this(patterns, snapshots, List.of(), createdTimeColumn, null);
    }

    List<String> listAllPatterns() {
      return Stream.of(
              patterns, snapshots.stream().map(Snapshot::pattern).toList(), correctionPatterns)
          .flatMap(List::stream)
          .toList();
    }
  }

  /**
   * The files of one replace load.
   *
   * @param asOfTime null for the newest event time in the files
   */
  public record Snapshot(String pattern, @Nullable Instant asOfTime) {}

  /** Returns the file for the distributions of the features, beside {@code manifestFile}. */
  DataLocation getBaselineFile() {
    return DataLocation.parse(
        manifestFile.toString().replaceFirst("(\\.manifest)?\\.json$", "") + ".baseline.json");
  }

  boolean isCsvOutput() {
    return outputFile.toString().toLowerCase(Locale.ROOT).endsWith(".csv");
  }
}
