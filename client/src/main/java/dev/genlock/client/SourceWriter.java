package dev.genlock.client;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.write.WriteDispatcher;
import dev.genlock.client.write.WriteMode;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.core.row.EventFanOut;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTies;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.core.row.Timestamps;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.CreatedTimeReply;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.IdempotencyKeySyntax;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Instant;
import java.util.BitSet;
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

  /** The registry saves 11 bytes for each row of a correction that has an idempotency key. */
  private static final int MAX_RECORDED_CORRECTION_ROW_COUNT = 500_000;

  /** {@code pendingCreatedTime} is null if {@code block} has all its created times. */
  @SuppressWarnings("ArrayRecordComponent")
  private record EncodedRows(byte[] block, @Nullable CompletableFuture<Long> pendingCreatedTime) {}

  private final GenlockClient client;
  private final ClientContext context;
  private final WriteDispatcher dispatcher;
  private final WriteRecorder recorder;
  private final SourceGeneration source;
  private final GroupingSplitter splitter;
  private final ConcurrentLinkedQueue<SourceRowEncoder> idleEncoders =
      new ConcurrentLinkedQueue<>();
  private volatile @Nullable LoadedColumns lastLoadedColumns;

  SourceWriter(
      GenlockClient client,
      ClientContext context,
      WriteDispatcher dispatcher,
      WriteRecorder recorder,
      SourceGeneration source,
      List<SourceGeneration> otherGroupings,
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
    splitter = new GroupingSplitter(source, otherGroupings);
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
    return context.await(() -> submitBlock(block, mode, true)).includeDroppedRows(rows.size());
  }

  /**
   * Like {@link #write(List, AdminOptions)}, for rows of the replace load {@code load}, which
   * another process may have begun and may seal. If one of several groupings refuses a row, it
   * abandons the load.
   */
  public WriteResult writeSnapshotRows(
      List<? extends Map<String, ?>> rows, DataChangeReply load, AdminOptions options) {
    Instant asOf = load.generations().get(0).asOf();
    byte[] block = encodeAllRows(rows, 0).toByteArray();
    if (asOf != null) {
      checkEventTimes(block, asOf);
    }
    WriteMode mode =
        new WriteMode(
            ClientRequest.WriteKind.REPLACE, ClientRequest.Writer.ofReplaceLoad(load.changeId()));
    IdempotencyKeySyntax.checkKey(options.idempotencyKey());
    WriteResult result;
    try {
      result = write(rows, mode, options);
    } catch (GenlockException error) {
      if (error.getCode() != ErrorCode.INVALID_ARGUMENT || !splitter.hasCopies()) {
        throw error;
      }
      // This throws if the write was refused before any row was sent.
      validate(rows);
      client.callAdmin(
          new AdminRequest.AbandonDataChange(
              source.definition().name(), source.number(), load.changeId()),
          AdminOptions.DEFAULT.withCaller(options.caller()));
      throw new GenlockException(
          error.getCode(),
          error.getMessage()
              + "; the load is abandoned because other groupings may have saved the rows, so begin it again",
          error);
    }
    if (!options.dryRun()) {
      LoadedColumns last = lastLoadedColumns;
      LoadedColumns columns =
          last != null && last.getChangeId() == load.changeId()
              ? last
              : new LoadedColumns(client, source, load.changeId());
      lastLoadedColumns = columns;
      columns.addRows(() -> block);
      context.await(() -> columns.recordNames(options.caller()));
    }
    return result;
  }

  /** A shard refuses such a row too, but only after the other shards have saved theirs. */
  private void checkEventTimes(byte[] block, Instant asOf) {
    RowBlockReader row = new RowBlockReader(block);
    for (int index = 0; row.next(); index++) {
      long eventMicros = RowHeader.getEventTimeMicros(block, row.getRowOffset());
      if (eventMicros > Timestamps.toMicros(asOf)) {
        throw GenlockException.invalidArgument(
            "rows[%d]: field %s: %s is after the load's as-of time %s"
                .formatted(
                    index,
                    source.definition().timestampField(),
                    Timestamps.format(eventMicros),
                    asOf));
      }
    }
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
        splitter.splitBlock(rows.block, mode), waitForSpace, rows.pendingCreatedTime);
  }

  /** Writes a block of {@link #encodeRows(List, long)}, to every grouping of an event source. */
  public WriteResult writeBlock(byte[] rowBlock, WriteMode mode) {
    return context.await(() -> submitBlock(rowBlock, mode, true));
  }

  /** Like {@link #writeBlock}, but fails with OVERLOADED instead of waiting for buffer space. */
  public CompletableFuture<WriteResult> writeBlockAsync(byte[] rowBlock, WriteMode mode) {
    return ClientContext.catchFailure(() -> submitBlock(rowBlock, mode, false));
  }

  /**
   * Like {@link #writeBlockAsync(byte[], WriteMode)}, without some copies of events.
   *
   * @param omittedCopies as for {@link EventFanOut#splitRows(byte[], BitSet)}
   */
  public CompletableFuture<WriteResult> writeBlockAsync(
      byte[] rowBlock, BitSet omittedCopies, WriteMode mode) {
    return ClientContext.catchFailure(() -> submitBlock(rowBlock, omittedCopies, mode, false));
  }

  CompletableFuture<WriteResult> submitBlock(byte[] block, WriteMode mode, boolean waitForSpace) {
    return submitBlock(block, new BitSet(0), mode, waitForSpace);
  }

  private CompletableFuture<WriteResult> submitBlock(
      byte[] block, BitSet omittedCopies, WriteMode mode, boolean waitForSpace) {
    CompletableFuture<WriteResult> result =
        dispatcher.submit(splitter.splitBlock(block, omittedCopies, mode), waitForSpace, null);
    if (!splitter.hasCopies()) {
      return result;
    }
    int rowCount = dispatcher.validateBlock(block, "event time");
    return ClientContext.convertResult(result, saved -> saved.includeDroppedRows(rowCount));
  }

  /**
   * Writes a correction: each row replaces the stored one whatever their event times, and a replay
   * of the replaced row does not undo it. The history records the caller and the row count. A
   * retryable failure names the idempotency key with which to repeat it.
   */
  public WriteResult overwrite(List<? extends Map<String, ?>> rows) {
    return overwrite(rows, AdminOptions.DEFAULT);
  }

  /**
   * With an idempotency key in {@code options}, all attempts from any process use the positions of
   * the first that the registry recorded, so the correction takes effect once.
   */
  public WriteResult overwrite(List<? extends Map<String, ?>> rows, AdminOptions options) {
    checkCorrectable();
    if (options.dryRun()) {
      validate(rows);
      return new WriteResult(rows.size(), 0);
    }
    String key =
        Objects.requireNonNullElseGet(options.idempotencyKey(), () -> UUID.randomUUID().toString());
    try {
      return writeCorrection(rows, prepareCorrection(rows, options.withIdempotencyKey(key)));
    } catch (GenlockException e) {
      throw options.idempotencyKey() == null && e.getCode().isRetryable()
          ? new GenlockException(
              e.getCode(),
              e.getMessage() + "; repeat the correction with the idempotency key " + key,
              e)
          : e;
    }
  }

  /**
   * Returns the token for {@link #writeCorrection}, which will replace the rows that are stored
   * now. It records the correction in the history, and changes no row. While a stored row is dated
   * in the future, it waits, and at the request timeout fails with UNAVAILABLE. With an idempotency
   * key in {@code options}, it returns the first token that the registry recorded for that key.
   */
  public CorrectionToken prepareCorrection(
      List<? extends Map<String, ?>> rows, AdminOptions options) {
    IdempotencyKeySyntax.checkKey(options.idempotencyKey());
    String key = options.idempotencyKey();
    if (key != null && rows.size() > MAX_RECORDED_CORRECTION_ROW_COUNT) {
      throw GenlockException.limitExceeded(
          "the correction has %d rows; split it into calls of at most %d"
              .formatted(rows.size(), MAX_RECORDED_CORRECTION_ROW_COUNT));
    }
    if (key == null || rows.isEmpty()) {
      return context.await(() -> prepareCorrectionAsync(rows, options));
    }
    checkCorrectable();
    byte[] rowBlock = encodeRows(rows, 0);
    // A repeat reads no positions, because that would wait for any newer row in the future.
    CreatedTimeReply first = recorder.findCorrection(source, key, options.caller(), rowBlock);
    if (first.equals(CreatedTimeReply.NONE)) {
      CorrectionToken token = context.await(() -> prepareCorrectionAsync(rows, options));
      first =
          recorder.recordWrite(
              source, key, options.caller(), ClientRequest.WriteKind.OVERWRITE, rowBlock, token);
    }
    String firstToken = first.correctionToken();
    if (firstToken == null || firstToken.isEmpty()) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "the correction's first attempt preceded the upgrade to 0.4.0; check the rows, and correct those that are still wrong under a new idempotency key");
    }
    return CorrectionToken.parse(firstToken);
  }

  /** Like {@link #prepareCorrection}, without an idempotency key. */
  public CompletableFuture<CorrectionToken> prepareCorrectionAsync(
      List<? extends Map<String, ?>> rows) {
    return ClientContext.catchFailure(() -> prepareCorrectionAsync(rows, AdminOptions.DEFAULT));
  }

  private CompletableFuture<CorrectionToken> prepareCorrectionAsync(
      List<? extends Map<String, ?>> rows, AdminOptions options) {
    checkCorrectable();
    if (rows.isEmpty()) {
      return CompletableFuture.completedFuture(
          CorrectionToken.create(new byte[0], 0, 0, 0, new long[0]));
    }
    return context
        .reserveCreatedTimeAsync()
        .thenCompose(
            micros ->
                client
                    .getCorrectionPreparer()
                    .prepare(source, rows.size(), encodeRows(rows, micros), micros, options));
  }

  /**
   * Writes the {@code rows} that {@code token} was prepared for. Any process can repeat the call at
   * any time, and none replaces a row that is dated after the one which the preparation found.
   */
  public WriteResult writeCorrection(List<? extends Map<String, ?>> rows, CorrectionToken token) {

    return context.await(() -> submitCorrection(rows, token, true));
  }

  /**
   * Like {@link #writeCorrection(List, CorrectionToken)}, for a process that writes on behalf of
   * the caller in {@code options}. The history names that caller, even if another prepared it.
   */
  public WriteResult writeCorrection(
      List<? extends Map<String, ?>> rows, CorrectionToken token, AdminOptions options) {
    if (!rows.isEmpty()) {
      client.callAdmin(
          new AdminRequest.AuditCorrection(
              source.definition().name(), source.number(), rows.size(), false),
          options);
    }
    return writeCorrection(rows, token);
  }

  /** Like {@link #writeCorrection}, but fails with OVERLOADED instead of waiting for space. */
  public CompletableFuture<WriteResult> writeCorrectionAsync(
      List<? extends Map<String, ?>> rows, CorrectionToken token) {
    return ClientContext.catchFailure(() -> submitCorrection(rows, token, false));
  }

  private CompletableFuture<WriteResult> submitCorrection(
      List<? extends Map<String, ?>> rows, CorrectionToken token, boolean waitForSpace) {
    byte[] block = token.addTrailers(encodeRows(rows, token.getCreatedMicros()));
    int rowCount = rows.size();
    if (rowCount == 0) {
      return CompletableFuture.completedFuture(new WriteResult(0, 0));
    }
    WriteMode mode = new WriteMode(ClientRequest.WriteKind.OVERWRITE, null, token.getEpoch());
    return dispatcher
        .submit(source.keyspaceId(), block, mode, waitForSpace)
        .thenApply(result -> result.includeDroppedRows(rowCount));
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
    splitter.splitBlock(encodeRows(rows, 0), new WriteMode(ClientRequest.WriteKind.PUSH, null));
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
            .recordWrite(source, idempotencyKey, caller, kind, encodeRows(rows, 0), null)
            .createdMicros();
  }

  /**
   * Encodes rows for {@link #writeBlock}, with the default created time {@code createdMicros}. Of a
   * key's rows with equal times, only the last is encoded.
   */
  public byte[] encodeRows(List<? extends Map<String, ?>> rows, long createdMicros) {
    RowBlockWriter block = encodeAllRows(rows, createdMicros);
    GroupingSplitter.checkRowSizes(source, block);
    byte[] encoded = block.toByteArray();
    dispatcher.validateBlock(encoded, "field " + source.definition().timestampField());
    RowBlockWriter lastRows =
        block.getRowCount() > 1 && !splitter.hasCopies() ? RowTies.removeEarlierRows(block) : block;
    return lastRows.getRowCount() == block.getRowCount() ? encoded : lastRows.toByteArray();
  }

  private RowBlockWriter encodeAllRows(List<? extends Map<String, ?>> rows, long createdMicros) {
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
    return block;
  }

  private void checkCorrectable() {
    if (source.definition().isEventSource()) {
      throw GenlockException.invalidArgument(
          "source %s is an event source, which takes no overwrite; write the event again with the same keys, time and id, which replaces it"
              .formatted(source.definition().name()));
    }
  }

  private static boolean hasCreatedTime(Map<String, ?> row) {
    return row.get(SourceRowEncoder.CREATED_TIME_FIELD) != null;
  }
}
