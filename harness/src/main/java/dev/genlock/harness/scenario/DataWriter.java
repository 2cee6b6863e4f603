package dev.genlock.harness.scenario;

import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.history.DataCall.AwaitPurge;
import dev.genlock.harness.history.DataCall.Correction;
import dev.genlock.harness.history.DataCall.Erase;
import dev.genlock.harness.history.DataCall.Push;
import dev.genlock.harness.history.Operation.RowWrite;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.ErasureReply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Pushes, corrects and erases the rows of the data views. Its rows are on time, late or a few
 * seconds ahead, and many are replays of rows that have since been replaced, erased or expired. A
 * history has one caller that corrects and erases, with one call of each kind at a time.
 */
final class DataWriter {
  private static final int MAX_REPLAYED_ROW_COUNT = 40;
  private static final long MAX_DELAY_MICROS = 8_000_000;
  private static final long MAX_LEAD_MICROS = 3_000_000;

  private final Caller caller;
  private final int keyCount;
  private final Writer writer;
  private final Map<DataView, List<RowWrite>> sentRowsByView = new HashMap<>();
  private @Nullable ErasureReply lastErasure;

  DataWriter(Caller caller, int keyCount, Writer writer) {
    this.caller = caller;
    this.keyCount = keyCount;
    this.writer = writer;
  }

  CompletableFuture<Void> pushRandomRows(DataView view) {
    RandomGenerator random = caller.getRandom();
    List<RowWrite> sentRows = sentRowsByView.computeIfAbsent(view, _ -> new ArrayList<>());
    List<RowWrite> rows = new ArrayList<>();
    do {
      boolean replay = !sentRows.isEmpty() && random.nextInt(3) == 0;
      rows.add(replay ? caller.pickElement(sentRows) : createRandomRow());
    } while (random.nextInt(3) == 0);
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
              return sourceWriter
                  .writeAndCountAsync(view.definition.createRows(source.number(), rows))
                  .handle(
                      (result, failure) -> {
                        long count = failure == null ? result.supersededRowCount() : 0;
                        caller.recordCall(invokeNanos, new Push(source, rows, count), failure);
                        return null;
                      });
            });
  }

  CompletableFuture<Void> correctRandomRow(DataView view) {
    GenerationName source = view.pickSource(caller);
    long invokeNanos = caller.clock().getAsLong();
    RowWrite row = createRandomRow();
    var fields = view.definition.createRows(source.number(), List.of(row));
    return writer
        .getSourceWriter(view.definition, source)
        .thenCompose(
            sourceWriter ->
                caller
                    .callUnrecorded(
                        new AdminRequest.RecordCorrection(source.name(), source.number(), 1))
                    .thenCompose(
                        recorded ->
                            sourceWriter
                                .overwriteAsync(fields, recorded.epoch())
                                .handle(
                                    (_, failure) -> {
                                      Correction call =
                                          new Correction(source, recorded.epoch(), row);
                                      caller.recordCall(invokeNanos, call, failure);
                                      return null;
                                    })));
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
    return writer.createRow(caller.pickKey(keyCount), leadMicros, random.nextInt(10) == 0);
  }
}
