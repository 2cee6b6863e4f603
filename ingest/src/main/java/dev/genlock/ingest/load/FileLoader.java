package dev.genlock.ingest.load;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.client.WriteResult;
import dev.genlock.client.bulk.BlockUploader;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.image.Watermark;
import dev.genlock.core.profile.ColumnComparison;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.load.LoadProgress.Phase;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.SealLoadReply;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs one load: validates every row, compares the values with the served ones, writes them, and
 * seals. A replace writes a data version of its own, and writes commute, so a load that fails can
 * simply be run again.
 */
public final class FileLoader {

  private final LoadTarget target;
  private final LoadRequest request;
  private final LoadProgress progress;
  private final SourceGeneration source;

  private final long loadTimeMicros;
  private final LoadInput input;
  private final List<String> warnings = new ArrayList<>();
  private List<ColumnComparison> columns = List.of();

  private FileLoader(
      DuckDatabase database, LoadTarget target, LoadRequest request, LoadProgress progress) {

    this.target = target;
    this.request = request;
    this.progress = progress;
    source = target.getSource();
    loadTimeMicros = target.getClusterTimeMicros();
    input = new LoadInput(database, source, request, loadTimeMicros);
    warnings.addAll(input.getWarnings());
  }

  /**
   * Loads the files and seals the load.
   *
   * @throws GenlockException if the input is invalid, which writes nothing, or a write fails
   */
  public static LoadResult loadFiles(
      LoadTarget target, LoadRequest request, LoadProgress progress) {
    try (DuckDatabase database = new DuckDatabase()) {
      FileLoader loader = new FileLoader(database, target, request, progress);
      try (LoadInput _ = loader.input) {
        return loader.runLoad();
      }
    }
  }

  private LoadResult runLoad() {
    if (request.asOf() != null) {
      BlockEncoder.checkNotFuture("--as-of", Timestamps.toMicros(request.asOf()), loadTimeMicros);
    }
    RowStatistics validated = validateRows();
    checkCompleteSince(validated);
    ValueCheck.Result values = ValueCheck.checkValues(target, request, input.getProfiles());
    columns = values.columns();
    warnings.addAll(values.warnings());
    if (request.dryRun()) {
      return previewLoad(validated);
    }
    return request.mode() == LoadMode.REPLACE ? replaceRows(validated) : mergeRows(validated);
  }

  private LoadResult previewLoad(RowStatistics validated) {
    target.previewRequest(
        request.mode() == LoadMode.REPLACE
            ? createReplaceRequest(validated)
            : new AdminRequest.BeginLoad(
                source.definition().name(),
                source.number(),
                validated.estimateKeyCount(),
                validated.estimateByteCount(),
                validated.getSampleRows()));
    return createResult(new WriteResult(validated.getRowCount(), 0, 0), 0, null, 0);
  }

  private LoadResult mergeRows(RowStatistics validated) {
    target.checkCapacity(
        validated.estimateKeyCount(), validated.estimateByteCount(), validated.getSampleRows());
    WriteResult written =
        writeRows(
            validated, target::writeBlock, "the load is incomplete and not sealed; run it again");
    SealLoadReply seal =
        target.sealLoad(
            new AdminRequest.SealLoad(
                source.definition().name(),
                source.number(),
                written.rowCount(),
                validated.getRowCount(),
                request.asOf(),
                findNewestEventTime(validated),
                false,
                request.completeSince(),
                findResumedEventTime(validated)));
    if (written.tiedRowCount() > 0) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          ("%d rows are not served, because their keys have other values with the same event time and created time, which a training set may order differently;"
                  + " the other rows are saved and the load is sealed. Give the rows a later created time and load them again, or use --mode replace")
              .formatted(written.tiedRowCount()));
    }
    warnings.addAll(seal.warnings());
    return createResult(written, 0, null, seal.epoch());
  }

  private AdminRequest.BeginReplace createReplaceRequest(RowStatistics validated) {
    return new AdminRequest.BeginReplace(
            source.definition().name(),
            source.number(),
            request.asOf(),
            findNewestEventTime(validated),
            validated.estimateKeyCount(),
            validated.estimateByteCount(),
            request.maxDeleteFraction(),
            input.listFileNames())
        .withSampleRows(validated.getSampleRows())
        .withCompleteSince(findSnapshotStart(validated))
        .withNeedsValueChecks(false);
  }

  private LoadResult replaceRows(RowStatistics validated) {
    try (LoadTarget.StagedVersion version = target.beginReplace(createReplaceRequest(validated))) {
      WriteResult written =
          writeRows(
              validated, version::writeBlock, "the load is not sealed, and none of it is served");
      progress.onPhaseStarted(Phase.SWITCH, -1);
      DataChangeReply change = version.seal();
      DataChangeReply.Generation loaded = change.generations().getFirst();
      if (loaded.keptRowCount() > 0) {
        warnings.add(
            "kept %d stored rows, because they are newer than the snapshot (%s); a later --as-of replaces them too"
                .formatted(loaded.keptRowCount(), loaded.asOf()));
      }
      warnings.addAll(change.warnings());
      return createResult(written, loaded.deletedRowCount(), loaded.version(), change.epoch());
    }
  }

  /** By default, a snapshot of an event source starts where its events last resume. */
  private @Nullable Instant findSnapshotStart(RowStatistics rows) {
    NavigableSet<Long> starts = rows.listEventRunStarts();
    if (request.completeSince() != null || starts.isEmpty()) {
      return request.completeSince();
    }
    Optional.ofNullable(EventRuns.describePauses(source.definition().name(), starts))
        .ifPresent(warnings::add);
    return findResumedEventTime(rows);
  }

  /** Repeats the checks of the seal, which follows the writes. */
  private void checkCompleteSince(RowStatistics rows) {
    Instant since = request.completeSince();
    Instant until = request.asOf() != null ? request.asOf() : findNewestEventTime(rows);
    if (since != null) {
      Watermark.checkCompleteSince(source.definition(), "--complete-since", since, until);
    } else if (source.definition().isEventSource() && request.mode() == LoadMode.MERGE) {
      warnings.add("without --complete-since, the load completes no window that is INCOMPLETE");
    }
  }

  private LoadResult createResult(
      WriteResult written, long deletedRowCount, @Nullable Integer dataVersion, long epoch) {
    return new LoadResult(
        input.listFileNames().size(),
        written.rowCount(),
        written.supersededRowCount(),
        deletedRowCount,
        dataVersion,
        input.getIgnoredColumns(),
        epoch,
        List.copyOf(warnings),
        columns);
  }

  private static @Nullable Instant findNewestEventTime(RowStatistics rows) {
    return rows.getRowCount() == 0 ? null : Timestamps.toInstant(rows.getNewestEventTimeMicros());
  }

  private static @Nullable Instant findResumedEventTime(RowStatistics rows) {
    NavigableSet<Long> starts = rows.listEventRunStarts();
    return starts.isEmpty() ? null : Timestamps.toInstant(starts.last());
  }

  private RowStatistics validateRows() {
    RowStatistics statistics = input.validateRows(progress);
    long rowCount = statistics.getRowCount();
    Long expectedRowCount = request.expectedRowCount();
    if (expectedRowCount != null && expectedRowCount != rowCount) {
      throw invalidArgument(
          "the files have %d rows, but --expect-rows is %d".formatted(rowCount, expectedRowCount));
    }
    if (rowCount == 0 && expectedRowCount == null) {
      throw invalidArgument("the files have no rows; pass --expect-rows 0 if that is intended");
    }
    Instant asOf = request.asOf();
    if (rowCount == 0 && asOf == null && request.mode() == LoadMode.REPLACE) {
      throw invalidArgument("a replace without rows needs --as-of, the time of the snapshot");
    }
    if (asOf != null && statistics.getNewestEventTimeMicros() > Timestamps.toMicros(asOf)) {
      String message =
          "the files hold rows up to %s, later than --as-of %s"
              .formatted(Timestamps.format(statistics.getNewestEventTimeMicros()), asOf);
      if (request.mode() == LoadMode.REPLACE) {
        throw invalidArgument(message + "; a snapshot holds no row that is dated after it");
      }
      warnings.add(message);
    }
    return statistics;
  }

  /** {@code failureContext} tells the user what a failed write leaves behind. */
  private WriteResult writeRows(
      RowStatistics validated,
      BiFunction<byte[], BitSet, CompletableFuture<WriteResult>> writeBlock,
      String failureContext) {
    progress.onPhaseStarted(Phase.WRITE, validated.getRowCount() - input.getTiedRowCount());
    BlockUploader uploader = new BlockUploader(progress::onRowsProcessed);
    // The client buffers a copy of each block for each grouping.
    int copyCount = source.definition().countGroupings();
    try {
      input.readBlocks(
          (block, rowCount, omittedCopies) ->
              uploader.uploadBlock(
                  block.length * copyCount,
                  rowCount,
                  () -> writeBlock.apply(block, omittedCopies)));
      WriteResult saved = uploader.awaitSavedRows();
      return saved.includeDroppedRows(saved.rowCount() + input.getTiedRowCount());
    } catch (GenlockException e) {
      throw e.withContext(failureContext);
    }
  }
}
