package dev.genlock.harness.scenario;

import dev.genlock.client.SourceWriter;
import dev.genlock.core.definition.GenerationName;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.Timestamps;
import dev.genlock.harness.history.DataCall.Replace;
import dev.genlock.harness.history.DataCall.Revert;
import dev.genlock.harness.history.Operation.RowWrite;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.DataChangeReply.State;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Makes replace loads and rolls them back. Two of these actors do not coordinate, so their changes
 * overlap. A load's as-of time may be before or after the served one's, or slightly ahead.
 */
final class ReplaceLoader {
  private static final long MAX_SNAPSHOT_AGE_MICROS = 12_000_000;
  private static final long MAX_ROW_AGE_MICROS = 3_000_000;
  private static final Duration BLOCK_INTERVAL = Duration.ofMillis(80);
  private static final int BLOCK_COUNT = 3;
  private static final long CLOCK_ERROR_MICROS = 500_000;
  private static final Pattern EARLIEST_AS_OF_TIME = Pattern.compile("--as-of (\\S+) or later");

  /** What a loader does once it has begun. */
  private enum Ending {
    SEAL,
    /** Also asks to abandon the load, which races the seal. */
    SEAL_AND_ABANDON,
    /** Abandons the load before its last block. */
    ABANDON,
    /** Makes no call after some of its blocks, like a killed process. */
    STOP
  }

  private final Caller caller;
  private final int keyCount;
  private final Writer writer;

  ReplaceLoader(Caller caller, int keyCount, Writer writer) {
    this.caller = caller;
    this.keyCount = keyCount;
    this.writer = writer;
  }

  CompletableFuture<Void> makeRandomChange(DataView view) {
    RandomGenerator random = caller.getRandom();
    GenerationName source = view.pickSource(caller);
    if (random.nextInt(3) == 0) {
      return rollBack(source, random.nextBoolean() ? null : random.nextInt(4));
    }
    long ageMicros =
        random.nextBoolean()
            ? random.nextLong(-1_000_000, 1_000_000)
            : random.nextLong(MAX_SNAPSHOT_AGE_MICROS);
    Ending ending =
        random.nextInt(3) > 0 ? Ending.SEAL : caller.pickElement(List.of(Ending.values()));
    return replaceRows(view, source, ageMicros, random.nextInt(6) == 0 ? 0.2 : 1, ending)
        .thenAccept(_ -> {});
  }

  /**
   * Loads a snapshot of {@code view} that is older than every written row, so that all written rows
   * are served. If an earlier retention has removed rows, the load is refused, and is repeated with
   * the as-of time that the refusal names.
   */
  CompletableFuture<Void> loadOldSnapshot(DataView view) {
    GenerationName source = view.getNewestSource();
    return replaceRows(view, source, Duration.ofDays(7).toNanos() / 1000, 1, Ending.SEAL)
        .thenCompose(
            refusal ->
                refusal == null || !EARLIEST_AS_OF_TIME.matcher(refusal.toString()).find()
                    ? CompletableFuture.completedFuture(null)
                    : replaceRows(view, source, getMaxAgeMicros(view, refusal), 1, Ending.SEAL))
        .thenAccept(
            refusal -> {
              if (refusal != null) {
                throw new IllegalStateException("the remedy of a refused load failed", refusal);
              }
            });
  }

  /**
   * Returns the age that {@code refusal} admits. The view's shortest retention must not exceed it.
   */
  private long getMaxAgeMicros(DataView view, Throwable refusal) {
    String asOf =
        EARLIEST_AS_OF_TIME.matcher(refusal.toString()).results().toList().getFirst().group(1);
    long ageMicros = caller.clock().getAsLong() / 1000 - Timestamps.toMicros(Instant.parse(asOf));
    if (!view.hasExpiringRows()
        || ageMicros < view.definition.maxStalenessSeconds() * 1_000_000L - CLOCK_ERROR_MICROS) {
      throw new IllegalStateException("a load was refused although no write has expired", refusal);
    }
    return ageMicros - Writer.EVENT_TIME_RESOLUTION_MICROS;
  }

  CompletableFuture<Void> rollBack(GenerationName source, @Nullable Integer to) {
    long invokeNanos = caller.clock().getAsLong();
    return caller
        .callUnrecorded(new AdminRequest.RollBackSource(source.name(), source.number(), to))
        .handle(
            (begun, refusal) -> {
              if (refusal != null) {
                caller.recordCall(invokeNanos, new Revert(source, to, 0, Map.of()), refusal);
                return CompletableFuture.<Void>completedFuture(null);
              }
              Map<Integer, Integer> versions = new TreeMap<>();
              begun
                  .generations()
                  .forEach(
                      part ->
                          versions.put(
                              GenerationName.parse(part.source()).number(), part.version()));
              Revert call = new Revert(source, to, begun.changeId(), versions);
              return awaitOutcome(source, begun)
                  .thenAccept(failure -> caller.recordCall(invokeNanos, call, failure));
            })
        .thenCompose(outcome -> outcome);
  }

  /** Yields the refusal of the load's beginning, or null. */
  private CompletableFuture<@Nullable Throwable> replaceRows(
      DataView view, GenerationName source, long ageMicros, double deleteFraction, Ending ending) {
    long beginNanos = caller.clock().getAsLong();
    // The newest row is dated at the as-of time, which written rows can have too.
    RowWrite newestRow = writer.createRow(caller.pickKey(keyCount), -ageMicros, false);
    long asOfMicros = newestRow.eventTimeMicros();
    List<RowWrite> rows = new ArrayList<>(List.of(newestRow));
    for (long key = 0; key < keyCount; key++) {
      long leadMicros = -ageMicros - caller.getRandom().nextLong(100_000, MAX_ROW_AGE_MICROS);
      RowWrite row = writer.createRow(key, leadMicros, false);
      if (key != newestRow.key()
          && row.eventTimeMicros() <= asOfMicros
          && caller.getRandom().nextInt(4) > 0) {
        rows.add(row);
      }
    }
    return caller
        .callUnrecorded(
            new AdminRequest.BeginReplace(
                source.name(),
                source.number(),
                Timestamps.toInstant(asOfMicros),
                Timestamps.toInstant(asOfMicros),
                rows.size(),
                0,
                deleteFraction,
                List.of("snapshot.csv")))
        .handle(
            (begun, refusal) -> {
              Replace load =
                  new Replace(
                      source,
                      refusal == null ? begun.generations().getFirst().version() : 0,
                      refusal == null ? begun.changeId() : 0,
                      beginNanos,
                      caller.clock().getAsLong(),
                      asOfMicros,
                      rows);
              if (refusal != null) {
                caller.recordCall(beginNanos, load, refusal);
                return CompletableFuture.completedFuture(refusal);
              }
              return runLoad(view, load, begun, ending).<Throwable>thenApply(_ -> null);
            })
        .thenCompose(outcome -> outcome);
  }

  /** A fenced loader also asks for the seal, which must be refused. */
  private CompletableFuture<Void> runLoad(
      DataView view, Replace load, DataChangeReply begun, Ending ending) {
    GenerationName source = load.source();
    boolean complete = ending == Ending.SEAL || ending == Ending.SEAL_AND_ABANDON;
    List<List<RowWrite>> blocks =
        load.rows().stream()
            .gather(Gatherers.windowFixed(Math.ceilDiv(load.rows().size(), BLOCK_COUNT)))
            .limit(complete ? BLOCK_COUNT : BLOCK_COUNT - 1)
            .toList();
    AdminRequest.AbandonDataChange abandon =
        new AdminRequest.AbandonDataChange(source.name(), source.number(), load.changeId());
    return writer
        .getSourceWriter(view.definition, source)
        .thenCompose(
            sourceWriter ->
                caller.runInOrder(blocks, block -> writeBlock(view, sourceWriter, load, block)))
        .handle((_, failure) -> Caller.getCode(failure))
        .thenCompose(
            error -> {
              long invokeNanos = caller.clock().getAsLong();
              if (!complete || (error != null && error != ErrorCode.WRITER_FENCED)) {
                ErrorCode code = Objects.requireNonNullElse(error, ErrorCode.CONFLICT);
                caller.recordCall(invokeNanos, load, new GenlockException(code, "not sealed"));
                return ending == Ending.STOP
                    ? CompletableFuture.completedFuture(null)
                    : caller.callUnrecorded(abandon).thenAccept(_ -> {});
              }
              return caller
                  .callUnrecorded(
                      new AdminRequest.SealReplace(
                          source.name(), source.number(), load.changeId(), load.rows().size()))
                  .thenCompose(
                      _ ->
                          ending == Ending.SEAL
                              ? CompletableFuture.completedFuture(null)
                              : caller
                                  .delayRandomly(BLOCK_INTERVAL)
                                  .thenCompose(_ -> caller.callUnrecorded(abandon)))
                  .thenCompose(_ -> awaitOutcome(source, begun))
                  .thenAccept(failure -> caller.recordCall(invokeNanos, load, failure));
            });
  }

  private CompletableFuture<?> writeBlock(
      DataView view, SourceWriter sourceWriter, Replace load, List<RowWrite> rows) {
    var fields = view.definition.createRows(load.source().number(), rows);
    return caller
        .delayRandomly(BLOCK_INTERVAL)
        .thenCompose(
            _ ->
                caller.retryCall(
                    () ->
                        caller
                            .client()
                            .writeBlockAsync(
                                sourceWriter.getSource().keyspaceId(),
                                sourceWriter.encodeRows(fields, 0),
                                ClientRequest.WriteKind.REPLACE,
                                ClientRequest.Writer.ofReplaceLoad(load.changeId())),
                    ErrorCode::isRetryable));
  }

  /** Yields null once the change is served, or else why it has failed. */
  private CompletableFuture<@Nullable GenlockException> awaitOutcome(
      GenerationName source, DataChangeReply begun) {
    return caller
        .pollUntil(
            new AdminRequest.GetDataChange(source.name(), source.number(), begun.changeId()),
            reply -> reply.state() == State.SERVED || reply.state() == State.FAILED)
        .thenApply(
            reply -> {
              Refusal failure = reply.failure();
              return failure == null
                  ? null
                  : new GenlockException(failure.code(), failure.message());
            });
  }
}
