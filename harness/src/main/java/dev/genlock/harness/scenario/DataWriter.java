package dev.genlock.harness.scenario;

import dev.genlock.client.CorrectionToken;
import dev.genlock.client.SourceWriter;
import dev.genlock.client.WriteResult;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.StreamOrigin;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.history.DataCall.AwaitPurge;
import dev.genlock.harness.history.DataCall.Correction;
import dev.genlock.harness.history.DataCall.Erase;
import dev.genlock.harness.history.DataCall.PrepareCorrection;
import dev.genlock.harness.history.DataCall.Push;
import dev.genlock.harness.history.DataCall.StreamRecord;
import dev.genlock.harness.history.Operation.RowWrite;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.ErasureReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pushes, corrects and erases the rows of the data views. Its rows are on time, late or a few
 * seconds ahead, some have stream origin, and many are replays of rows that have since been
 * replaced, erased or expired. A history has one caller that corrects and erases, with one call of
 * each kind at a time.
 */
final class DataWriter {
  private static final int MAX_REPLAYED_ROW_COUNT = 40;
  private static final int MAX_REPEATED_CORRECTION_AGE = 4;
  private static final long MAX_DELAY_MICROS = 8_000_000;
  private static final long MAX_LEAD_MICROS = 3_000_000;

  private final Caller caller;
  private final int keyCount;
  private final Writer writer;
  private final Map<DataView, List<RowWrite>> sentRowsByView = new HashMap<>();
  private final Map<DataView, List<RowWrite>> streamedRowsByView = new HashMap<>();
  private final Map<RowWrite, StreamRecord> recordsByRow = new HashMap<>();
  private final List<PreparedCorrection> corrections = new ArrayList<>();
  private @Nullable ErasureReply lastErasure;

  private record PreparedCorrection(DataView view, Correction call, CorrectionToken token) {}

  DataWriter(Caller caller, int keyCount, Writer writer) {
    this.caller = caller;
    this.keyCount = keyCount;
    this.writer = writer;
  }

  CompletableFuture<Void> pushRandomRows(DataView view) {
    RandomGenerator random = caller.getRandom();
    boolean isStream = random.nextInt(3) == 0;
    List<RowWrite> sentRows =
        (isStream ? streamedRowsByView : sentRowsByView)
            .computeIfAbsent(view, _ -> new ArrayList<>());
    List<RowWrite> rows = new ArrayList<>();
    do {
      boolean replay = !sentRows.isEmpty() && random.nextInt(3) == 0;
      rows.add(replay ? caller.pickElement(sentRows) : createRandomRow());
    } while (random.nextInt(3) == 0);
    if (random.nextInt(4) == 0) {
      rows.add(createRowInSameMillisecond(rows.getLast()));
    }
    List<StreamRecord> records =
        isStream
            ? rows.stream()
                .map(row -> recordsByRow.computeIfAbsent(row, this::createRecord))
                .toList()
            : List.of();
    sentRows.addAll(rows);
    while (sentRows.size() > MAX_REPLAYED_ROW_COUNT) {
      sentRows.remove(random.nextInt(sentRows.size()));
    }
    GenerationName source = view.pickSource(caller);
    return writer
        .getSourceWriter(view.definition, source)
        .thenCompose(
            sourceWriter -> {
              long invokeNanos = caller.clock().getAsLong();
              var fields = view.definition.createRows(source.number(), rows);
              return (isStream
                      ? writeRecords(sourceWriter, fields, records)
                      : sourceWriter.writeAndCountAsync(fields))
                  .handle(
                      (result, failure) -> {
                        long count = failure == null ? result.supersededRowCount() : 0;
                        caller.recordCall(
                            invokeNanos, new Push(source, rows, records, count), failure);
                        return null;
                      });
            });
  }

  private CompletableFuture<WriteResult> writeRecords(
      SourceWriter sourceWriter, List<? extends Map<String, ?>> rows, List<StreamRecord> records) {
    RowBlockWriter block = new RowBlockWriter();
    for (int index = 0; index < rows.size(); index++) {
      RowBlockReader row =
          new RowBlockReader(sourceWriter.encodeRows(rows.subList(index, index + 1), 0));
      row.next();
      StreamRecord record = records.get(index);
      byte[] bytes =
          StreamOrigin.markRow(
              Arrays.copyOfRange(row.getBuffer(), row.getRowOffset(), row.getEndOffset()),
              row.getRowLength(),
              record.orderMicros(),
              record.tieValue(),
              record.offset());
      block.append(row.getTableId(), row, bytes, 0, bytes.length);
    }
    return caller
        .client()
        .getBulkClient()
        .writeBlockAndCountAsync(
            sourceWriter.getSource().keyspaceId(),
            block.toByteArray(),
            ClientRequest.WriteKind.PUSH,
            null);
  }

  /** Prepares and writes a correction. Sometimes it repeats a recent one in between. */
  CompletableFuture<Void> correctRandomRow(DataView view) {
    GenerationName source = view.pickSource(caller);
    return writer
        .getSourceWriter(view.definition, source)
        .thenCompose(sourceWriter -> prepareCorrection(view, source, sourceWriter))
        .thenCompose(
            isPrepared ->
                isPrepared
                    ? repeatRandomCorrection()
                        .thenCompose(_ -> writeCorrection(corrections.getLast(), false))
                    : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> repeatRandomCorrection() {
    int index = corrections.size() - 2 - caller.getRandom().nextInt(MAX_REPEATED_CORRECTION_AGE);
    return index >= 0 && caller.getRandom().nextBoolean()
        ? writeCorrection(corrections.get(index), true)
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Boolean> prepareCorrection(
      DataView view, GenerationName source, SourceWriter sourceWriter) {
    long invokeNanos = caller.clock().getAsLong();
    RowWrite row = createRandomRow();
    return sourceWriter
        .prepareCorrectionAsync(view.definition.createRows(source.number(), List.of(row)))
        .handle(
            (token, failure) -> {
              Correction call = new Correction(source, 0, 0, row);
              if (failure == null) {
                call = new Correction(source, token.getNumber(), token.getOrderMicros(0), row);
                corrections.add(new PreparedCorrection(view, call, token));
              }
              caller.recordCall(invokeNanos, new PrepareCorrection(call), failure);
              return failure == null;
            });
  }

  private CompletableFuture<Void> writeCorrection(PreparedCorrection correction, boolean isRepeat) {
    Correction call = isRepeat ? correction.call.markAsRepeat() : correction.call;
    var fields = correction.view.definition.createRows(call.source().number(), List.of(call.row()));
    long invokeNanos = caller.clock().getAsLong();
    return writer
        .getSourceWriter(correction.view.definition, call.source())
        .thenCompose(sourceWriter -> sourceWriter.writeCorrectionAsync(fields, correction.token))
        .handle(
            (_, failure) -> {
              caller.recordCall(invokeNanos, call, failure);
              return null;
            });
  }

  /** Erases keys of the entity of {@code view}, which all data views share. */
  CompletableFuture<Void> eraseRandomKeys(DataView view) {
    long invokeNanos = caller.clock().getAsLong();
    List<Long> keys =
        Stream.generate(() -> caller.pickKey(keyCount))
            .limit(1 + caller.getRandom().nextInt(3))
            .distinct()
            .toList();
    List<String> keyTexts = keys.stream().map(String::valueOf).toList();
    return caller
        .callUnrecorded(new AdminRequest.Erase(Map.of(view.definition.entity(), keyTexts)))
        .thenCompose(recorded -> awaitErasure(recorded, ErasureReply.State.EXECUTED))
        .thenAccept(
            erasure -> {
              Erase call = new Erase(keys, Timestamps.toMicros(erasure.time()));
              caller.recordCall(invokeNanos, call, null);
              lastErasure = erasure;
            });
  }

  /** Completes when every node has purged the rows of this writer's erasures. */
  CompletableFuture<Void> awaitPurge() {
    long invokeNanos = caller.clock().getAsLong();
    return lastErasure == null
        ? CompletableFuture.completedFuture(null)
        : awaitErasure(lastErasure, ErasureReply.State.PURGED)
            .thenRun(() -> caller.recordCall(invokeNanos, new AwaitPurge(), null));
  }

  private CompletableFuture<ErasureReply> awaitErasure(
      ErasureReply erasure, ErasureReply.State state) {
    return caller.pollUntil(
        new AdminRequest.GetErasure(erasure.epoch()), reply -> reply.hasReached(state));
  }

  private RowWrite createRandomRow() {
    RandomGenerator random = caller.getRandom();
    long leadMicros =
        switch (random.nextInt(10)) {
          case 0 -> random.nextLong(MAX_LEAD_MICROS);
          case 1, 2, 3 -> -random.nextLong(MAX_DELAY_MICROS);
          default -> 0;
        };
    RowWrite row = writer.createRow(caller.pickKey(keyCount), leadMicros, random.nextInt(10) == 0);
    return random.nextInt(3) > 0
        ? row
        : new RowWrite(
            row.key(),
            row.eventTimeMicros() + random.nextInt(1000),
            row.createdTimeMicros(),
            row.deleted());
  }

  private RowWrite createRowInSameMillisecond(RowWrite other) {
    RandomGenerator random = caller.getRandom();
    long eventMicros = Timestamps.truncateToMillis(other.eventTimeMicros()) + random.nextInt(1000);
    RowWrite row = writer.createRow(other.key(), 0, random.nextInt(4) == 0);
    return new RowWrite(row.key(), eventMicros, row.createdTimeMicros(), row.deleted());
  }

  /** A quarter of the records are ordered by their arrival, as those of a change stream are. */
  private StreamRecord createRecord(RowWrite row) {
    RandomGenerator random = caller.getRandom();
    RowWrite dated = random.nextInt(4) == 0 ? writer.createRow(row.key(), 0, false) : row;
    return new StreamRecord(dated.eventTimeMicros(), random.nextInt(2), random.nextLong(1L << 44));
  }
}
