package dev.genlock.training.join;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.row.KeyCodec;
import dev.genlock.core.row.RowLayout;
import dev.genlock.core.row.RowWriter;
import dev.genlock.core.row.Timestamps;
import dev.genlock.ingest.file.DataFiles;
import dev.genlock.ingest.file.DuckDatabase;
import dev.genlock.ingest.file.FileOptions;
import dev.genlock.ingest.file.FileRows;
import dev.genlock.ingest.load.SourceFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** Offers the history of one source generation to an {@link AsOfIndex}. */
final class HistoryReader {
  private final DuckDatabase database;
  private final SourceFields fields;
  private final FileOptions options;
  private final AsOfIndex index;
  private final KeyCodec keyCodec;
  private final RowLayout layout;
  private final List<String> warnings = new ArrayList<>();
  private final LongAdder rowCount = new LongAdder();
  private long lastSnapshotMicros = Long.MIN_VALUE;

  HistoryReader(
      DuckDatabase database,
      SourceDefinition source,
      SourceFields fields,
      FileOptions options,
      AsOfIndex index) {
    this.database = database;
    this.fields = fields;
    this.options = options;
    this.index = index;
    keyCodec = KeyCodec.of(source.entities());
    layout = RowLayout.of(source);
  }

  void readHistory(TrainingSetRequest.History history) {
    if (!history.patterns().isEmpty()) {
      offerRows(openRows(history.patterns()), Long.MIN_VALUE, AsOfIndex.Layer.NONE);
    }
    for (int number = 0; number < history.snapshots().size(); number++) {
      readSnapshot(history.snapshots().get(number), 2 * number + 1);
    }
  }

  List<String> getWarnings() {
    return warnings;
  }

  long getRowCount() {
    return rowCount.sum();
  }

  /** Deletes every key, and offers the snapshot's rows above that, all at one time. */
  private void readSnapshot(TrainingSetRequest.Snapshot snapshot, int precedence) {
    FileRows rows = openRows(List.of(snapshot.pattern()));
    LongAccumulator maxEventMicros = new LongAccumulator(Math::max, Long.MIN_VALUE);
    LongAccumulator maxCreatedMicros = new LongAccumulator(Math::max, Long.MIN_VALUE);
    rows.readInParallel(
        _ ->
            values -> {
              maxEventMicros.accumulate(fields.getEventTimeMicros(values));
              maxCreatedMicros.accumulate(fields.getCreatedTimeMicros(values, Long.MIN_VALUE));
            });
    long asOfMicros =
        snapshot.asOfTime() == null
            ? maxEventMicros.get()
            : Timestamps.toMicros(snapshot.asOfTime());
    if (asOfMicros == Long.MIN_VALUE) {
      throw invalidArgument(
          "snapshot " + snapshot.pattern() + " has no rows; state its as-of time, or omit it");
    } else if (asOfMicros < maxEventMicros.get()) {
      throw invalidArgument(
          "snapshot %s has event time %s, which is after its as-of time %s"
              .formatted(
                  snapshot.pattern(),
                  Timestamps.format(maxEventMicros.get()),
                  Timestamps.format(asOfMicros)));
    }
    long visibleFromMicros = Math.max(asOfMicros, maxCreatedMicros.get());
    if (visibleFromMicros < lastSnapshotMicros) {
      throw invalidArgument(
          ("snapshot %s is dated %s, but the one before it %s; name the snapshots in the order of their loads,"
                  + " and date this one by a created-time column or as SOURCE@N@AS_OF=FILE")
              .formatted(
                  snapshot.pattern(),
                  Timestamps.format(visibleFromMicros),
                  Timestamps.format(lastSnapshotMicros)));
    }
    lastSnapshotMicros = visibleFromMicros;
    RowWriter writer = new RowWriter(layout);
    int length = writer.writeTombstone(asOfMicros, asOfMicros);
    index.offerRowToAllKeys(
        visibleFromMicros,
        new AsOfIndex.Layer(asOfMicros, visibleFromMicros, precedence),
        writer.getBuffer(),
        length);
    offerRows(
        rows,
        visibleFromMicros,
        new AsOfIndex.Layer(asOfMicros, visibleFromMicros, precedence + 1));
  }

  private FileRows openRows(List<String> patterns) {
    DataFiles files = DataFiles.findFiles(patterns);
    warnings.addAll(files.warnings());
    return files.openRows(database, fields.getFields(), options);
  }

  private void offerRows(FileRows rows, long visibleFromMicros, AsOfIndex.Layer layer) {
    rows.readInParallel(
        firstPosition -> {
          RowWriter writer = new RowWriter(layout);
          long[] position = {firstPosition};
          return values -> {
            byte[] key = keyCodec.encodeParts(Arrays.copyOf(values, fields.getKeyCount()));
            long eventMicros = fields.getEventTimeMicros(values);
            long createdMicros = fields.getCreatedTimeMicros(values, eventMicros);
            int length = fields.encodeRow(values, eventMicros, createdMicros, writer);
            index.offerRow(
                key,
                Math.max(visibleFromMicros, Math.max(eventMicros, createdMicros)),
                layer,
                position[0]++,
                writer.getBuffer(),
                length);
            rowCount.increment();
          };
        });
  }
}
