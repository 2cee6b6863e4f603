package dev.genlock.client;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.write.WriteDispatcher;
import dev.genlock.client.write.WriteMode;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowTies;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private final GenlockClient client;
  private final ClientContext context;
  private final WriteDispatcher dispatcher;
  private final SourceGeneration source;
  private final ConcurrentLinkedQueue<SourceRowEncoder> idleEncoders =
      new ConcurrentLinkedQueue<>();

  SourceWriter(
      GenlockClient client,
      ClientContext context,
      WriteDispatcher dispatcher,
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
    return dispatcher
        .submit(source.keyspaceId(), encodeRows(rows), mode, waitForSpace)
        .thenApply(result -> result.includeDroppedRows(rowCount));
  }

  /**
   * Writes a correction: each row replaces the stored one whatever their event times, and a replay
   * of the replaced row does not undo it. The history records the caller and the row count.
   */
  public WriteResult overwrite(List<? extends Map<String, ?>> rows) {
    return overwrite(rows, AdminOptions.DEFAULT);
  }

  /**
   * With an idempotency key in {@code options}, a repeated call does not undo a later correction.
   */
  public WriteResult overwrite(List<? extends Map<String, ?>> rows, AdminOptions options) {
    return overwriteBlock(encodeRows(rows), options).includeDroppedRows(rows.size());
  }

  /** Like {@link #overwrite(List, AdminOptions)}, for a row block. */
  public WriteResult overwriteBlock(byte[] rowBlock, AdminOptions options) {
    int rowCount = dispatcher.validateBlock(rowBlock, "event time");
    if (rowCount == 0 || options.dryRun()) {
      return new WriteResult(rowCount, 0);
    }
    return overwriteBlock(rowBlock, recordCorrection(rowCount, options));
  }

  /** Records a correction of {@code rowCount} rows in the history, and returns its epoch. */
  public long recordCorrection(int rowCount, AdminOptions options) {
    return client
        .callAdmin(
            new AdminRequest.RecordCorrection(
                source.definition().name(), source.number(), rowCount),
            options)
        .epoch();
  }

  /** Writes a part of a recorded correction. Among its rows of one key, the newest wins. */
  public WriteResult overwriteBlock(byte[] rowBlock, long correctionEpoch) {
    WriteMode mode = new WriteMode(ClientRequest.WriteKind.OVERWRITE, null, correctionEpoch);
    return context.await(() -> dispatcher.submit(source.keyspaceId(), rowBlock, mode, true));
  }

  /** Writes the rows of the correction that {@link AdminRequest.RecordCorrection} has begun. */
  public CompletableFuture<WriteResult> overwriteAsync(
      List<? extends Map<String, ?>> rows, long correctionEpoch) {
    return ClientContext.catchFailure(
        () ->
            submitRows(
                rows,
                new WriteMode(ClientRequest.WriteKind.OVERWRITE, null, correctionEpoch),
                false));
  }

  /** Throws what {@link #write(List)} would throw for an invalid row, and writes nothing. */
  public void validate(List<? extends Map<String, ?>> rows) {
    encodeRows(rows);
  }

  /** Encodes rows as a block. Among equal event times of a key, the later row wins. */
  byte[] encodeRows(List<? extends Map<String, ?>> rows) {
    return encodeRows(rows, reserveCreatedTimes(rows.size()));
  }

  /** Returns the first of {@code rowCount} created times, later than all this client has used. */
  public long reserveCreatedTimes(int rowCount) {
    return context.reserveCreatedTimes(rowCount);
  }

  /** Encodes rows for {@link GenlockClient#writeBlock}, with consecutive default created times. */
  public byte[] encodeRows(List<? extends Map<String, ?>> rows, long firstCreatedMicros) {
    SourceRowEncoder idleEncoder = idleEncoders.poll();
    SourceRowEncoder encoder =
        idleEncoder != null ? idleEncoder : new SourceRowEncoder(source.definition());
    RowBlockWriter block = new RowBlockWriter();
    try {
      for (Map<String, ?> row : rows) {
        encoder.appendTo(block, source.id(), row, firstCreatedMicros + block.getRowCount());
      }
    } catch (GenlockException e) {
      throw e.withContext("rows[" + block.getRowCount() + "]");
    }
    idleEncoders.add(encoder);
    // Default created times are distinct, so only explicit ones can tie.
    boolean mayTie =
        rows.stream().anyMatch(row -> row.get(SourceRowEncoder.CREATED_TIME_FIELD) != null);
    byte[] encoded = (mayTie ? RowTies.removeEarlierRows(block) : block).toByteArray();
    dispatcher.validateBlock(encoded, "field " + source.definition().timestampField());
    return encoded;
  }
}
