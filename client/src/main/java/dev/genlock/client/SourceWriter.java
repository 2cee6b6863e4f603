package dev.genlock.client;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.write.WriteDispatcher;
import dev.genlock.client.write.WriteMode;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowTies;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.CreatedTimeReply;
import dev.genlock.protocol.admin.IdempotencyKeySyntax;
import dev.genlock.protocol.admin.RepeatKeys;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows to one source generation. Thread-safe.
 *
 * <p>A row maps each key field, the timestamp field and every column to its value. {@code _delete}
 * set to true makes it a tombstone, and {@code _created_time} replaces the created time that the
 * client assigns. One invalid row refuses the call before any is sent. Once rows have been sent,
 * each is saved atomically but the call is not: after a failure, repeat all of it.
 */
public final class SourceWriter {
  /** The result of a part of a correction, and the epoch that its other parts state. */
  public record CorrectionPart(WriteResult result, long correctionEpoch) {}

  /** {@code pendingCreatedTime} is null if {@code block} has all its created times. */
  @SuppressWarnings("ArrayRecordComponent")
  private record EncodedRows(byte[] block, @Nullable CompletableFuture<Long> pendingCreatedTime) {}

  private final GenlockClient client;
  private final ClientContext context;
  private final WriteDispatcher dispatcher;
  private final WriteRecorder recorder;
  private final SourceGeneration source;
  private final ConcurrentLinkedQueue<SourceRowEncoder> idleEncoders =
      new ConcurrentLinkedQueue<>();

  SourceWriter(
      GenlockClient client,
      ClientContext context,
      WriteDispatcher dispatcher,
      WriteRecorder recorder,
      SourceGeneration source,
      @Nullable String revision) {
    String declared = source.definition().revision();
    if (!Objects.equals(revision, declared)) {
      throw new GenlockException(
          ErrorCode.SOURCE_REVISION_MISMATCH,
          "source %s@%d declares %s, but the writer states %s"
              .formatted(
                  source.definition().name(),
                  source.number(),
                  describeRevision(declared),
                  describeRevision(revision)));
    }
    this.client = client;
    this.context = context;
    this.dispatcher = dispatcher;
    this.recorder = recorder;
    this.source = source;
  }

  private static String describeRevision(@Nullable String revision) {
    return revision == null ? "no revision" : "revision " + GenlockException.formatValue(revision);
  }

  public SourceGeneration getSource() {
    return source;
  }

  /** Pushes rows, and returns once a majority of each row's replicas has it on disk. */
  public WriteResult write(List<? extends Map<String, ?>> rows) {
    return write(rows, ClientRequest.WriteKind.PUSH);
  }

  public WriteResult write(List<? extends Map<String, ?>> rows, ClientRequest.WriteKind kind) {
    return context.await(() -> submitRows(rows, new WriteMode(kind, null), true));
  }

  /**
   * With an idempotency key in {@code options}, a repeated call from any process writes identical
   * rows, and so undoes no later write. Unless every row has a {@code _created_time}, that takes a
   * request to the registry.
   */
  public WriteResult write(List<? extends Map<String, ?>> rows, AdminOptions options) {
    return write(rows, new WriteMode(ClientRequest.WriteKind.PUSH, null), options);
  }

  /** Like {@link #write(List, AdminOptions)}, for any kind of write but a correction. */
  public WriteResult write(
      List<? extends Map<String, ?>> rows, WriteMode mode, AdminOptions options) {
    IdempotencyKeySyntax.checkKey(options.idempotencyKey());
    if (options.dryRun()) {
      validate(rows);
      return new WriteResult(rows.size(), 0);
    }
    boolean needsKey =
        options.idempotencyKey() != null && !rows.stream().allMatch(SourceWriter::hasCreatedTime);
    byte[] block =
        encodeRows(
            rows,
            recordAttempt(
                rows, mode.kind(), needsKey ? options.idempotencyKey() : null, options.caller()));
    return context
        .await(() -> dispatcher.submit(source.keyspaceId(), block, mode, true))
        .includeDroppedRows(rows.size());
  }

  /** Like {@link #write(List)}, but fails with OVERLOADED instead of waiting for buffer space. */
  public CompletableFuture<Void> writeAsync(List<? extends Map<String, ?>> rows) {
    return writeAsync(rows, ClientRequest.WriteKind.PUSH);
  }

  public CompletableFuture<Void> writeAsync(
      List<? extends Map<String, ?>> rows, ClientRequest.WriteKind kind) {
    return ClientContext.discardResult(
        ClientContext.catchFailure(() -> submitRows(rows, new WriteMode(kind, null), false)));
  }

  /** Like {@link #writeAsync(List)}, with the result of {@link #write(List)}. */
  public CompletableFuture<WriteResult> writeAndCountAsync(List<? extends Map<String, ?>> rows) {
    return ClientContext.catchFailure(
        () -> submitRows(rows, new WriteMode(ClientRequest.WriteKind.PUSH, null), false));
  }

  CompletableFuture<WriteResult> submitRows(
      List<? extends Map<String, ?>> rows, WriteMode mode, boolean waitForSpace) {
    int rowCount = rows.size();
    return submitBlock(encodeRows(rows), mode, waitForSpace)
        .thenApply(result -> result.includeDroppedRows(rowCount));
  }

  private CompletableFuture<WriteResult> submitBlock(
      EncodedRows rows, WriteMode mode, boolean waitForSpace) {
    return dispatcher.submit(
        source.keyspaceId(), rows.block, mode, waitForSpace, rows.pendingCreatedTime);
  }

  /**
   * Writes a correction: each row replaces the stored one whatever their event times, and a replay
   * of the replaced row does not undo it. The history records the caller and the row count.
   */
  public WriteResult overwrite(List<? extends Map<String, ?>> rows) {
    return overwrite(rows, AdminOptions.DEFAULT);
  }

  /**
   * With the first call's idempotency key, {@linkplain RepeatKeys#markAsRepeat marked as a repeat},
   * a repeated call undoes no later write.
   */
  public WriteResult overwrite(List<? extends Map<String, ?>> rows, AdminOptions options) {
    return overwritePart(rows, options, rows.size(), 0).result();
  }

  /**
   * Writes a part of a correction. If {@code options} has no idempotency key, the first part gets a
   * random one, which a retryable failure names. After the last of several parts, call {@link
   * #finishCorrection}.
   *
   * @param totalRowCount the rows of all parts, for the history
   * @param correctionEpoch 0 for the first part, and otherwise that of the first part's result
   */
  public CorrectionPart overwritePart(
      List<? extends Map<String, ?>> rows,
      AdminOptions options,
      int totalRowCount,
      long correctionEpoch) {
    if (rows.isEmpty() || options.dryRun()) {
      validate(rows);
      return new CorrectionPart(new WriteResult(rows.size(), 0), correctionEpoch);
    }
    boolean createsKey = options.idempotencyKey() == null && correctionEpoch == 0;
    String key = createsKey ? UUID.randomUUID().toString() : options.idempotencyKey();
    try {
      CreatedTimeReply first =
          recordPart(rows, options.withIdempotencyKey(key), totalRowCount, correctionEpoch, true);
      long epoch = first.correctionEpoch();
      if (correctionEpoch != 0) {
        client.getCorrectionRecorder().markPartSent(source, epoch, rows.size(), options);
      }
      WriteResult result = writeCorrection(encodeRows(rows, first.createdMicros()), epoch, key);
      if (correctionEpoch == 0 && rows.size() >= totalRowCount) {
        finishCorrection(epoch, options);
      }
      return new CorrectionPart(result.includeDroppedRows(rows.size()), epoch);
    } catch (GenlockException e) {
      throw createsKey && e.getCode().isRetryable()
          ? new GenlockException(
              e.getCode(),
              e.getMessage()
                  + "; repeat the correction with the idempotency key "
                  + RepeatKeys.markAsRepeat(Objects.requireNonNull(key)),
              e)
          : e;
    }
  }

  /**
   * Like {@link #recordKey}, for a call of {@link #overwritePart}. Returns the correction's epoch.
   */
  public long recordCorrectionKey(
      List<? extends Map<String, ?>> rows,
      AdminOptions options,
      int totalRowCount,
      long correctionEpoch) {
    return rows.isEmpty()
        ? correctionEpoch
        : recordPart(rows, options, totalRowCount, correctionEpoch, false).correctionEpoch();
  }

  private CreatedTimeReply recordPart(
      List<? extends Map<String, ?>> rows,
      AdminOptions options,
      int totalRowCount,
      long statedEpoch,
      boolean sendsRows) {
    return recordPart(
        encodeRows(rows, 0),
        statedEpoch == 0 ? totalRowCount : rows.size(),
        options,
        statedEpoch,
        sendsRows);
  }

  /** Returns the created time and the epoch that all attempts of a correction's part share. */
  private CreatedTimeReply recordPart(
      byte[] rowBlock, int rowCount, AdminOptions options, long statedEpoch, boolean sendsRows) {
    IdempotencyKeySyntax.checkCorrectionKey(options.idempotencyKey());
    long epoch = statedEpoch;
    if (statedEpoch != 0) {
      context.await(
          () -> client.getCorrectionRecorder().recordPart(source, statedEpoch, rowCount, options));
    } else if (sendsRows) {
      epoch = recordCorrection(rowCount, options);
    } else {
      epoch = client.getCorrectionRecorder().reserveCorrection(source, rowCount, options);
    }
    String key = options.idempotencyKey();
    if (key == null) {
      return new CreatedTimeReply(reserveCreatedTimes(rowCount), epoch);
    }
    CreatedTimeReply first =
        recorder.recordWrite(
            source,
            RepeatKeys.getOriginalKey(key),
            options.caller(),
            ClientRequest.WriteKind.OVERWRITE,
            epoch,
            rowBlock);
    if (statedEpoch == 0 && first.correctionEpoch() != epoch) {
      if (!client.getCorrectionRecorder().tracksCorrections()) {
        // The ledger has the epoch of a reservation, under which no row of this part was sent.
        return new CreatedTimeReply(first.createdMicros(), epoch);
      }
      // The registry's reply cache has evicted the key, which the write ledger keeps for longer.
      finishCorrection(epoch, options);
    }
    return first;
  }

  /** Like {@link #overwrite(List, AdminOptions)}, for a row block. */
  public WriteResult overwriteBlock(byte[] rowBlock, AdminOptions options) {
    int rowCount = dispatcher.validateBlock(rowBlock, "event time");
    if (rowCount == 0 || options.dryRun()) {
      return new WriteResult(rowCount, 0);
    }
    long epoch = recordPart(rowBlock, rowCount, options, 0, true).correctionEpoch();
    WriteResult result = writeCorrection(rowBlock, epoch, options.idempotencyKey());
    finishCorrection(epoch, options);
    return result;
  }

  /**
   * Opens a correction of {@code rowCount} rows, records it in the history, and returns its epoch.
   */
  public long recordCorrection(int rowCount, AdminOptions options) {
    return client.getCorrectionRecorder().recordCorrection(source, rowCount, options);
  }

  /**
   * States that all rows of a correction are saved. Until then, and for at most an hour, each row
   * that the source receives takes 32 bytes more.
   */
  public void finishCorrection(long correctionEpoch, AdminOptions options) {
    client.getCorrectionRecorder().finishCorrection(source, correctionEpoch, options.caller());
  }

  private WriteResult writeCorrection(
      byte[] rowBlock, long correctionEpoch, @Nullable String idempotencyKey) {
    WriteResult result = writeCorrection(rowBlock, correctionEpoch);
    client.getCorrectionRecorder().markPartSaved(source, correctionEpoch, idempotencyKey);
    return result;
  }

  /** Writes a part of a recorded correction. Among its rows of one key, the newest wins. */
  private WriteResult writeCorrection(byte[] rowBlock, long correctionEpoch) {
    WriteMode mode = new WriteMode(ClientRequest.WriteKind.OVERWRITE, null, correctionEpoch);
    return context.await(() -> dispatcher.submit(source.keyspaceId(), rowBlock, mode, true));
  }

  /**
   * Writes the rows of the correction that {@link #recordCorrection} has begun. Any other epoch
   * fails with CONFLICT, or below cluster version 3 adds an entry to the history.
   */
  public CompletableFuture<WriteResult> overwriteAsync(
      List<? extends Map<String, ?>> rows, long correctionEpoch) {
    return ClientContext.catchFailure(
        () -> {
          WriteMode mode = new WriteMode(ClientRequest.WriteKind.OVERWRITE, null, correctionEpoch);
          EncodedRows block = encodeRows(rows);
          int rowCount = rows.size();
          return client
              .getCorrectionRecorder()
              .recordPart(source, correctionEpoch, rowCount, AdminOptions.DEFAULT)
              .thenCompose(recorded -> submitBlock(block, mode, false))
              .thenApply(result -> result.includeDroppedRows(rowCount));
        });
  }

  /**
   * Records the idempotency key of {@code options} as a first attempt with {@code rows} would, and
   * writes nothing. A caller that splits a write does so for all its parts first.
   */
  public void recordKey(List<? extends Map<String, ?>> rows, AdminOptions options) {
    IdempotencyKeySyntax.checkKey(options.idempotencyKey());
    if (!rows.stream().allMatch(SourceWriter::hasCreatedTime)) {
      recordAttempt(rows, ClientRequest.WriteKind.PUSH, options.idempotencyKey(), options.caller());
    }
  }

  /** Throws what {@link #write(List)} would throw for an invalid row, and writes nothing. */
  public void validate(List<? extends Map<String, ?>> rows) {
    encodeRows(rows, 0);
  }

  /**
   * Returns a created time for {@link #encodeRows(List, long)}, later than all this client has
   * used. The rows of a block share it, so {@code rowCount} has no effect. After a suspension or a
   * step of the wall clock, it waits for a node's reply.
   */
  public long reserveCreatedTimes(int rowCount) {
    return context.reserveCreatedTime();
  }

  private EncodedRows encodeRows(List<? extends Map<String, ?>> rows) {
    CompletableFuture<Long> createdTime = context.reserveCreatedTimeAsync();
    return createdTime.isDone() && !createdTime.isCompletedExceptionally()
        ? new EncodedRows(encodeRows(rows, createdTime.join()), null)
        : new EncodedRows(encodeRows(rows, WriteDispatcher.PENDING_CREATED_MICROS), createdTime);
  }

  /** Returns the created time of the first attempt. */
  private long recordAttempt(
      List<? extends Map<String, ?>> rows,
      ClientRequest.WriteKind kind,
      @Nullable String idempotencyKey,
      String caller) {
    return idempotencyKey == null
        ? reserveCreatedTimes(rows.size())
        : recorder
            .recordWrite(source, idempotencyKey, caller, kind, 0, encodeRows(rows, 0))
            .createdMicros();
  }

  /**
   * Encodes rows for {@link GenlockClient#writeBlock}, with the default created time {@code
   * createdMicros}. Of a key's rows with equal times, only the last is encoded.
   */
  public byte[] encodeRows(List<? extends Map<String, ?>> rows, long createdMicros) {
    SourceRowEncoder idleEncoder = idleEncoders.poll();
    SourceRowEncoder encoder =
        idleEncoder != null ? idleEncoder : new SourceRowEncoder(source.definition());
    RowBlockWriter block = new RowBlockWriter();
    try {
      for (Map<String, ?> row : rows) {
        encoder.appendTo(block, source.id(), row, createdMicros);
      }
    } catch (GenlockException e) {
      throw e.withContext("rows[" + block.getRowCount() + "]");
    }
    idleEncoders.add(encoder);
    checkRowSizes(block);
    byte[] encoded = block.toByteArray();
    dispatcher.validateBlock(encoded, "field " + source.definition().timestampField());
    RowBlockWriter lastRows = block.getRowCount() > 1 ? RowTies.removeEarlierRows(block) : block;
    return lastRows.getRowCount() == block.getRowCount() ? encoded : lastRows.toByteArray();
  }

  private void checkRowSizes(RowBlockWriter block) {
    RowBlockReader row = block.createReader();
    for (int index = 0; row.next(); index++) {
      try {
        source.checkRowSize(row.getKeyLength(), row.getRowLength());
      } catch (GenlockException e) {
        throw e.withContext("rows[" + index + "]");
      }
    }
  }

  private static boolean hasCreatedTime(Map<String, ?> row) {
    return row.get(SourceRowEncoder.CREATED_TIME_FIELD) != null;
  }
}
