package dev.genlock.ingest.load;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.load.LoadProgress.Phase;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.SealLoadReply;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Runs one load: validates every row, writes them, deletes what a replace supersedes, and seals.
 *
 * <p>Writes commute, so a load that fails later can simply be run again.
 */
public final class FileLoader {
  private final DuckDatabase database;
  private final LoadTarget target;
  private final LoadRequest request;
  private final LoadProgress progress;
  private final SourceGeneration source;
  private final SourceFields fields;
  private final long loadTimeMicros;
  private final LoadInput input;
  private final List<String> warnings = new ArrayList<>();

  private FileLoader(
      DuckDatabase database, LoadTarget target, LoadRequest request, LoadProgress progress) {
    this.database = database;
    this.target = target;
    this.request = request;
    this.progress = progress;
    source = target.getSource();
    fields = new SourceFields(source.definition(), request.createdTimeColumn(), _ -> true);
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
      return new FileLoader(database, target, request, progress).runLoad();
    } catch (SQLException e) {
      throw DuckDatabase.createInternalError(e);
    }
  }

  private LoadResult runLoad() throws SQLException {
    if (request.asOf() != null) {
      BlockEncoder.checkNotFuture("--as-of", Timestamps.toMicros(request.asOf()), loadTimeMicros);
    }
    RowStatistics validated = validateRows();
    target.checkCapacity(validated.estimateKeyCount(), validated.estimateByteCount());

    long savedRowCount;
    long deletedRowCount = 0;
    try {
      if (request.mode() == LoadMode.REPLACE) {
        AbsentKeyFinder finder = new AbsentKeyFinder(database);
        savedRowCount = writeRows(validated, finder::addFileRows);
        deletedRowCount = deleteAbsentRows(finder, validated.getNewestEventTimeMicros());
      } else {
        savedRowCount = writeRows(validated, _ -> {});
      }
    } catch (GenlockException e) {
      throw e.withContext("the load is incomplete and not sealed; run it again");
    }

    SealLoadReply seal =
        target.sealLoad(
            new AdminRequest.SealLoad(
                source.definition().name(),
                source.number(),
                savedRowCount,
                validated.getRowCount(),
                request.asOf(),
                savedRowCount == 0
                    ? null
                    : Timestamps.toInstant(validated.getNewestEventTimeMicros()),
                request.mode() == LoadMode.REPLACE));
    warnings.addAll(seal.warnings());
    return new LoadResult(
        input.getFileCount(),
        savedRowCount,
        deletedRowCount,
        input.getIgnoredColumns(),
        seal.epoch(),
        List.copyOf(warnings));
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
      warnings.add(
          "the files hold rows up to %s, later than --as-of %s"
              .formatted(Timestamps.format(statistics.getNewestEventTimeMicros()), asOf));
    }
    return statistics;
  }

  private long writeRows(RowStatistics validated, Consumer<RowBlockWriter> observer) {
    progress.onPhaseStarted(Phase.WRITE, validated.getRowCount() - input.getTiedRowCount());
    BlockUploader uploader = new BlockUploader(target, progress);
    input.readBlocks(observer.andThen(uploader::uploadBlock));
    return uploader.awaitSavedRows() + input.getTiedRowCount();
  }

  /**
   * Deletes the rows that the files lack, unless they are newer than the snapshot. Without a stated
   * snapshot time, a tombstone takes its row's own event time, so that loading the row again undoes
   * a mistaken replace.
   */
  private long deleteAbsentRows(AbsentKeyFinder finder, long newestEventTimeMicros)
      throws SQLException {
    progress.onPhaseStarted(Phase.DELETE, -1);
    target.scanRows(block -> progress.onRowsProcessed(finder.addStoredRows(block)));
    Instant asOf = request.asOf();
    long snapshotMicros = asOf == null ? newestEventTimeMicros : Timestamps.toMicros(asOf);
    BlockUploader uploader = new BlockUploader(target, LoadProgress.NONE);
    BlockEncoder encoder = new BlockEncoder(source, fields, loadTimeMicros, uploader::uploadBlock);
    AtomicLong keptRowCount = new AtomicLong();
    finder.visitAbsentKeys(
        (key, eventTimeMicros, createdTimeMicros) -> {
          if (eventTimeMicros > snapshotMicros) {
            keptRowCount.incrementAndGet();
          } else {
            encoder.addTombstone(
                key,
                asOf == null ? eventTimeMicros : snapshotMicros,
                Math.max(loadTimeMicros, createdTimeMicros + 1));
          }
        });
    encoder.flush();
    if (keptRowCount.get() > 0) {
      warnings.add(
          "kept %d stored rows that the files lack, because they are newer than the snapshot (%s)"
              .formatted(keptRowCount.get(), Timestamps.format(snapshotMicros)));
    }
    return uploader.awaitSavedRows();
  }
}
