package dev.genlock.client;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.write.WriteMode;
import dev.genlock.core.definition.Names;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.LogTruncation;
import dev.genlock.protocol.admin.WriterReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A named stream writer, which proves that its source generation is continuous. Opening a session
 * fences the previous one of the same name, whose calls then fail with WRITER_FENCED. Thread-safe.
 *
 * <p>A checkpoint waits for all earlier writes. Once rows that were accepted have failed to be
 * saved, every later checkpoint fails too, so a position never moves past a lost row. Open a new
 * session and resume from {@link #getResumePositions}.
 */
public final class WriterSession implements AutoCloseable {
  /** The argument of {@link #setCompleteSince} for a writer that reads its whole input. */
  public static final Instant BEGINNING = Instant.EPOCH;

  private final GenlockClient client;
  private final ClientContext context;
  private final SourceWriter sourceWriter;
  private final SourceGeneration source;
  private final ClientRequest.Writer identity;
  private final WriteMode mode;
  private final WriterReply opened;

  private CompletableFuture<?> earlierWrites = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> earlierCheckpoints = CompletableFuture.completedFuture(null);
  private @Nullable Map<String, Long> namedPositions;
  private @Nullable Instant watermark;
  private final List<AdminRequest.SkippedPositions> unreportedSkips = new ArrayList<>();
  private long rejectedRecordCount;
  private long checkpointCount;
  private @Nullable String lastRejection;
  private @Nullable String startCause;
  private @Nullable Instant completeSince;
  private @Nullable Instant firstRecordTime;
  private byte @Nullable [] resumeState;
  private Map<String, LogTruncation> truncations = Map.of();
  private volatile boolean fenced;

  WriterSession(
      GenlockClient client,
      ClientContext context,
      SourceWriter sourceWriter,
      String name,
      WriterReply opened) {
    this.client = client;
    this.context = context;
    this.sourceWriter = sourceWriter;
    this.source = sourceWriter.getSource();
    this.identity = new ClientRequest.Writer(name, opened.token());
    this.mode = new WriteMode(ClientRequest.WriteKind.SESSION, identity);
    this.opened = opened;
    watermark = opened.watermark();
  }

  /** Returns the next position of each partition, as the previous session last checkpointed it. */
  public Map<String, Long> getResumePositions() {
    return opened.positions();
  }

  /** Returns the watermark of the previous session's last checkpoint, or null if it had none. */
  public @Nullable Instant getResumeWatermark() {
    return opened.watermark();
  }

  /** Returns what an earlier session last passed to {@link #setResumeState}, or null. */
  public byte @Nullable [] getResumeState() {
    return opened.resumeState();
  }

  /** Returns the start of the writer's interval at its last checkpoint, or null if it has none. */
  public @Nullable Instant getResumeCompleteSince() {
    return opened.completeSince();
  }

  /** Returns {@link WriterReply#checkpointTime}. */
  public @Nullable Instant getResumeCheckpointTime() {
    return opened.checkpointTime();
  }

  /** Returns {@link WriterReply#migratedPositions}. */
  public Map<String, Long> getMigratedPositions() {
    return opened.migratedPositions();
  }

  /** Returns {@link WriterReply#knownPartitions}. */
  public Set<String> getKnownPartitions() {
    return opened.knownPartitions();
  }

  /** Returns {@link WriterReply#offsetOrderedPartitions}. */
  public Set<String> getOffsetOrderedPartitions() {
    return opened.offsetOrderedPartitions();
  }

  /** Returns {@link WriterReply#truncations}. */
  public Map<String, LogTruncation> getTruncations() {
    return opened.truncations();
  }

  /** Reports truncated partitions with the later checkpoints, which gives the source a gap. */
  public synchronized void setTruncations(Map<String, LogTruncation> truncationsByPartition) {
    truncations = Map.copyOf(truncationsByPartition);
  }

  /**
   * Reports with the later checkpoints that the input had a record at {@code time}. An input that
   * is complete since {@link #BEGINNING} continues a load of events only if that reaches the
   * earliest such time, or the earliest watermark.
   */
  public synchronized void observeRecordTime(Instant time) {
    if (firstRecordTime == null || time.isBefore(firstRecordTime)) {
      firstRecordTime = time;
    }
  }

  /** Saves {@code state} with the later checkpoints, atomically with their positions. */
  public synchronized void setResumeState(byte[] state) {
    resumeState = state.clone();
  }

  /** Returns whether a call has failed because a newer session exists. */
  public boolean isFenced() {
    return fenced;
  }

  /** Writes rows as {@link SourceWriter#write(List)} does. */
  public WriteResult write(List<? extends Map<String, ?>> rows) {
    return context.await(() -> trackWrite(sourceWriter.submitRows(rows, mode, true)));
  }

  /**
   * Starts a write, whose result the next checkpoint also reports.
   *
   * @throws GenlockException if no row was accepted, because one is invalid or the client is
   *     OVERLOADED. It is thrown so that it cannot be overlooked: a checkpoint would move past the
   *     rows.
   */
  public CompletableFuture<Void> writeAsync(List<? extends Map<String, ?>> rows) {
    return ClientContext.discardResult(writeAndCountAsync(rows));
  }

  /** Like {@link #writeAsync}, with the result of {@link #write}. */
  public CompletableFuture<WriteResult> writeAndCountAsync(List<? extends Map<String, ?>> rows) {
    return trackWrite(sourceWriter.submitRows(rows, mode, false));
  }

  /** Like {@link #writeAndCountAsync}, for a row block. */
  public CompletableFuture<WriteResult> writeBlockAsync(byte[] rowBlock) {
    return trackWrite(sourceWriter.submitBlock(rowBlock, mode, false));
  }

  private CompletableFuture<WriteResult> trackWrite(CompletableFuture<WriteResult> submitted) {
    CompletableFuture<WriteResult> write = detectFencing(submitted);
    synchronized (this) {
      earlierWrites = CompletableFuture.allOf(earlierWrites, write);
    }
    return ClientContext.copyOutcome(write);
  }

  /** Reports lost records with the next checkpoint, which gives the source a gap. */
  public synchronized void recordSkipped(String partition, long fromPosition, long toPosition) {
    unreportedSkips.add(new AdminRequest.SkippedPositions(partition, fromPosition, toPosition));
  }

  /**
   * States with the later checkpoints that every record of the input since {@code time} is saved.
   * Otherwise a new writer counts only from its first checkpoint.
   */
  public void setCompleteSince(Instant time) {
    setCompleteSince(time, null);
  }

  /**
   * Also gives the {@code cause} for which earlier records may be missing, which refusals quote.
   */
  public synchronized void setCompleteSince(Instant time, @Nullable String cause) {
    completeSince = time;
    startCause = cause == null ? null : sanitizeText(cause);
  }

  /** Reports an undecodable record with the next checkpoint. A long reason is truncated. */
  public synchronized void recordRejected(String reason) {
    rejectedRecordCount++;
    lastRejection = sanitizeText(reason);
  }

  /** The registry refuses a longer text or a lone surrogate, and so every later checkpoint. */
  private static String sanitizeText(String text) {
    return text.substring(0, Math.min(text.length(), Names.MAX_TEXT_LENGTH))
        .replaceAll("\\p{Cs}", " ");
  }

  /** Waits for {@link #checkpointAsync}. */
  public void checkpoint(Map<String, Long> nextPositions, @Nullable Instant newWatermark) {
    context.await(() -> checkpointAsync(nextPositions, newWatermark));
  }

  /**
   * Records that everything before {@code nextPositions} is saved, once the earlier writes are.
   *
   * @param nextPositions the next position to read in each partition that has advanced. A resumed
   *     session proves nothing until it has named one.
   * @param newWatermark the writer holds no unsaved record that is older; null if it has caught up
   */
  public synchronized CompletableFuture<Void> checkpointAsync(
      Map<String, Long> nextPositions, @Nullable Instant newWatermark) {
    Map<String, Long> positions =
        new TreeMap<>(Objects.requireNonNullElse(namedPositions, Map.of()));
    positions.putAll(nextPositions);
    namedPositions = positions;
    watermark = newWatermark;
    return sendCheckpoint(positions);
  }

  private synchronized CompletableFuture<Void> sendCheckpoint(Map<String, Long> positions) {
    List<AdminRequest.SkippedPositions> skips = List.copyOf(unreportedSkips);
    AdminRequest.CheckpointWriter request =
        new AdminRequest.CheckpointWriter(
            source.definition().name(),
            source.number(),
            identity.name(),
            identity.token(),
            positions,
            watermark,
            skips,
            rejectedRecordCount,
            lastRejection,
            ++checkpointCount,
            completeSince,
            startCause,
            resumeState,
            truncations,
            firstRecordTime);
    CompletableFuture<Void> checkpoint =
        CompletableFuture.allOf(earlierWrites, earlierCheckpoints)
            .thenCompose(none -> client.callAdminAsync(request))
            .thenRun(() -> markReported(skips));
    // A failed checkpoint does not block the next, which repeats its positions and skips.
    earlierCheckpoints = checkpoint.exceptionally(error -> null);
    return detectFencing(checkpoint);
  }

  private synchronized void markReported(List<AdminRequest.SkippedPositions> skips) {
    unreportedSkips.removeAll(skips);
  }

  /** Waits for {@link #sendHeartbeatAsync}. */
  public void sendHeartbeat() {
    context.await(this::sendHeartbeatAsync);
  }

  /**
   * Repeats the last checkpoint. Call it several times per {@code max_lag} while the input is idle.
   * No timer does so, because it would also vouch for a writer that is stuck.
   */
  public synchronized CompletableFuture<Void> sendHeartbeatAsync() {
    return sendCheckpoint(Objects.requireNonNullElse(namedPositions, opened.positions()));
  }

  private <T> CompletableFuture<T> detectFencing(CompletableFuture<T> operation) {
    return ClientContext.runFirst(
        operation,
        error -> {
          if (error instanceof GenlockException e && e.getCode() == ErrorCode.WRITER_FENCED) {
            fenced = true;
          }
        });
  }

  /** Ends the session once its writes and checkpoints have ended. The positions are kept. */
  public synchronized CompletableFuture<Void> closeAsync() {
    AdminRequest.CloseWriter request =
        new AdminRequest.CloseWriter(
            source.definition().name(), source.number(), identity.name(), identity.token());
    return ClientContext.copyOutcome(
        CompletableFuture.allOf(earlierWrites, earlierCheckpoints)
            .exceptionally(error -> null)
            .thenCompose(
                none ->
                    fenced
                        ? CompletableFuture.<Void>completedFuture(null)
                        : client.callAdminAsync(request).thenRun(() -> {})));
  }

  @Override
  public void close() {
    context.await(this::closeAsync);
  }
}
