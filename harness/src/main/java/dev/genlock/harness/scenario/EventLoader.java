package dev.genlock.harness.scenario;

import dev.genlock.client.write.WriteMode;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.history.EventCall.EventRow;
import dev.genlock.harness.history.EventCall.Snapshot;
import dev.genlock.harness.history.EventCall.SwitchEvents;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.DataChangeReply.State;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Replaces the events up to a recent time, or rolls that back, one change after another. */
final class EventLoader {
  private static final long MAX_SNAPSHOT_AGE_MICROS = 8_000_000;
  private static final long MAX_SNAPSHOT_LENGTH_MICROS = 30_000_000;

  private final Caller caller;
  private final String source;
  private final EventWriter writer;

  /** The sealed data versions by their numbers. */
  private final List<Snapshot> snapshots =
      new ArrayList<>(List.of(new Snapshot(0, Long.MIN_VALUE, Long.MIN_VALUE, List.of())));

  EventLoader(Caller caller, String source, EventWriter writer) {
    this.caller = caller;
    this.source = source;
    this.writer = writer;
  }

  /** A refused change has no effect, and is not recorded. */
  CompletableFuture<Void> makeRandomChange() {
    CompletableFuture<Void> change =
        snapshots.size() > 1 && caller.getRandom().nextBoolean() ? rollBack() : replaceEvents();
    return change.exceptionally(
        failure -> {
          ErrorCode _ = Caller.getCode(failure);
          return null;
        });
  }

  private CompletableFuture<Void> rollBack() {
    int number = caller.getRandom().nextInt(snapshots.size());
    return switchVersion(new AdminRequest.RollBackSource(source, 1, number), snapshots::get);
  }

  private CompletableFuture<Void> replaceEvents() {
    long asOfMicros =
        caller.clock().getAsLong() / 1000 - caller.getRandom().nextLong(MAX_SNAPSHOT_AGE_MICROS);
    long sinceMicros = asOfMicros - caller.getRandom().nextLong(MAX_SNAPSHOT_LENGTH_MICROS);
    List<EventRow> rows = writer.createSnapshot(asOfMicros);
    AdminRequest.BeginReplace begin =
        new AdminRequest.BeginReplace(
            source, 1, Timestamps.toInstant(asOfMicros), null, rows.size(), 0, 1.0, List.of());
    return caller
        .callUnrecorded(begin.withCompleteSince(Timestamps.toInstant(sinceMicros)))
        .thenCompose(
            begun ->
                writeRows(begun, rows)
                    .thenCompose(
                        _ ->
                            switchVersion(
                                new AdminRequest.SealReplace(
                                    source, 1, begun.changeId(), rows.size()),
                                number -> new Snapshot(number, sinceMicros, asOfMicros, rows))));
  }

  private CompletableFuture<?> writeRows(DataChangeReply begun, List<EventRow> rows) {
    byte[] block = writer.getSourceWriter().encodeRows(EventWriter.createFields(rows), 0);
    WriteMode mode =
        new WriteMode(
            ClientRequest.WriteKind.REPLACE, ClientRequest.Writer.ofReplaceLoad(begun.changeId()));
    return rows.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : caller.retryCall(
            () -> writer.getSourceWriter().writeBlockAsync(block, mode), ErrorCode::isRetryable);
  }

  private CompletableFuture<Void> switchVersion(
      AdminRequest<DataChangeReply> step, IntFunction<Snapshot> getTarget) {
    long invokeNanos = caller.clock().getAsLong();
    return caller
        .callUnrecorded(step)
        .thenCompose(
            started ->
                caller.pollUntil(
                    new AdminRequest.GetDataChange(source, 1, started.changeId()),
                    reply -> reply.state() == State.SERVED || reply.state() == State.FAILED))
        .thenAccept(
            ended -> {
              Snapshot target =
                  getTarget.apply(ended.requireNotFailed().generations().getFirst().version());
              if (target.version() == snapshots.size()) {
                snapshots.add(target);
              }
              caller.recordCall(invokeNanos, new SwitchEvents(target), null);
            });
  }
}
