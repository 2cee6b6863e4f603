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
import dev.genlock.ingest.file.RowConsumer;
import dev.genlock.ingest.load.SourceFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Offers the history of one source generation to an {@link AsOfIndex}. */
final class HistoryReader {
  private final DuckDatabase database;
  private final SourceFields fields;
  private final FileOptions options;
  private final KeyCodec keyCodec;
  private final RowLayout layout;
  private final List<String> warnings = new ArrayList<>();
  private final LongAdder rowCount = new LongAdder();
  private long lastSnapshotMicros = Long.MIN_VALUE;

  HistoryReader(
      DuckDatabase database, SourceDefinition source, SourceFields fields, FileOptions options) {
    this.database = database;
    this.fields = fields;
    this.options = options;
    keyCodec = KeyCodec.of(source.entities());
    layout = RowLayout.of(source);
  }

  CorrectionHistory readCorrections(List<String> patterns) {
    Queue<HistoryRow> corrections = new ConcurrentLinkedQueue<>();
    if (!patterns.isEmpty()) {
      ObjIntConsumer<HistoryRow> addRow = (row, length) -> corrections.add(copyRow(row, length));
      openRows(patterns)
          .readInParallel(position -> new PartReader(position, true, addRow, () -> {}));
    }
    return new CorrectionHistory(corrections);
  }

  void readHistory(
      TrainingSetRequest.History history, CorrectionHistory corrections, AsOfIndex index) {
    if (!history.patterns().isEmpty()) {
      offerRows(openRows(history.patterns()), index, AsOfIndex.Layer.NONE, corrections);
      AsOfIndex.OfferBatch batch = index.new OfferBatch(AsOfIndex.Layer.NONE);
      corrections.listUnrevokedRows().forEach(row -> offerRow(batch, row, row.bytes().length));
      batch.flush();
    }
    for (int number = 0; number < history.snapshots().size(); number++) {
      readSnapshot(history.snapshots().get(number), 2 * number + 1, index);
    }
  }

  List<String> getWarnings() {
    return warnings;
  }

  long getRowCount() {
    return rowCount.sum();
  }

  /** Deletes every key, and offers the snapshot's rows above that, all at one time. */
  private void readSnapshot(TrainingSetRequest.Snapshot snapshot, int precedence, AsOfIndex index) {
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
    int length = writer.writeTombstone(Timestamps.MIN_MICROS, Timestamps.MIN_MICROS);
    index.offerRowToAllKeys(
        new AsOfIndex.Layer(asOfMicros, visibleFromMicros, precedence), writer.getBuffer(), length);
    AsOfIndex.Layer layer = new AsOfIndex.Layer(asOfMicros, visibleFromMicros, precedence + 1);
    offerRows(rows, index, layer, new CorrectionHistory(List.of()));
  }

  private FileRows openRows(List<String> patterns) {
    DataFiles files = DataFiles.findFiles(patterns);
    warnings.addAll(files.warnings());
    return files.openRows(database, fields.getFields(), options);
  }

  /** Offers the rows that {@code corrections} cannot revoke, and defers the others to it. */
  private void offerRows(
      FileRows rows, AsOfIndex index, AsOfIndex.Layer layer, CorrectionHistory corrections) {
    rows.readInParallel(
        firstPosition -> {
          AsOfIndex.OfferBatch batch = index.new OfferBatch(layer);
          ObjIntConsumer<HistoryRow> addRow =
              (row, length) -> {
                if (corrections.mayRevoke(row)) {
                  corrections.deferRow(copyRow(row, length));
                } else {
                  offerRow(batch, row, length);
                }
              };
          return new PartReader(firstPosition, false, addRow, batch::flush);
        });
  }

  private static void offerRow(AsOfIndex.OfferBatch batch, HistoryRow row, int length) {
    batch.offerRow(row.key(), row.getVisibleFromMicros(), row.position(), row.bytes(), length);
  }

  private static HistoryRow copyRow(HistoryRow row, int length) {
    return new HistoryRow(row.key(), Arrays.copyOf(row.bytes(), length), row.position());
  }

  /** Passes each row of one part of a file, in a reused buffer, and its length to a consumer. */
  private final class PartReader implements RowConsumer {
    private final RowWriter writer = new RowWriter(layout);
    private final long firstPosition;
    private final boolean areCorrections;
    private final ObjIntConsumer<HistoryRow> consumer;
    private final Runnable onFinish;
    private long position;

    PartReader(
        long firstPosition,
        boolean areCorrections,
        ObjIntConsumer<HistoryRow> consumer,
        Runnable onFinish) {
      this.firstPosition = firstPosition;
      this.areCorrections = areCorrections;
      this.consumer = consumer;
      this.onFinish = onFinish;
      position = firstPosition;
    }

    @Override
    public boolean acceptsCursor(int fieldIndex) {
      return fields.isPlainColumn(fieldIndex);
    }

    @Override
    public void acceptRow(@Nullable Object[] values) {
      byte[] key = keyCodec.encodeParts(Arrays.copyOf(values, fields.getKeyCount()));
      long eventMicros = fields.getEventTimeMicros(values);
      if (areCorrections && fields.getCreatedTimeMicros(values, Long.MIN_VALUE) == Long.MIN_VALUE) {
        throw invalidArgument(
            "the correction has no created time, so the row that it replaced is unknown");
      }
      long createdMicros = fields.getCreatedTimeMicros(values, eventMicros);
      int length = fields.encodeRow(values, eventMicros, createdMicros, writer);
      consumer.accept(new HistoryRow(key, writer.getBuffer(), position++), length);
    }

    @Override
    public void finishPart() {
      rowCount.add(position - firstPosition);
      onFinish.run();
    }
  }
}
