package dev.genlock.client;

import dev.genlock.client.connection.ClientContext;
import dev.genlock.client.write.WriteMode;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.DataChangeReply;
import dev.genlock.protocol.admin.Refusal;
import dev.genlock.protocol.serving.ClientRequest;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A replace load in progress. No read sees its rows until it is sealed. It tells the registry that
 * its process is alive until it is sealed or closed, and closing it unsealed abandons it.
 * Thread-safe.
 */
public final class ReplaceLoad implements AutoCloseable {
  private static final long KEEP_ALIVE_INTERVAL_NANOS = 5_000_000_000L;

  private final GenlockClient client;
  private final ClientContext context;
  private final SourceWriter writer;
  private final AdminRequest.GetDataChange query;
  private final AdminOptions options;
  private final WriteMode mode;

  /** Null if the registry does not check the load's values. */
  private final @Nullable LoadedColumns loadedColumns;

  private CompletableFuture<Long> savedRowCount = CompletableFuture.completedFuture(0L);
  private CompletableFuture<?> keepAlive = CompletableFuture.completedFuture(null);
  private volatile boolean sealing;
  private volatile boolean ended;

  private ReplaceLoad(
      GenlockClient client,
      ClientContext context,
      SourceWriter writer,
      DataChangeReply begun,
      String caller,
      boolean needsValueChecks) {
    this.client = client;
    this.context = context;
    this.writer = writer;
    loadedColumns =
        needsValueChecks ? new LoadedColumns(client, writer.getSource(), begun.changeId()) : null;
    query = DataVersionClient.createQuery(begun);
    options = AdminOptions.DEFAULT.withCaller(caller);
    mode =
        new WriteMode(
            ClientRequest.WriteKind.REPLACE, ClientRequest.Writer.ofReplaceLoad(begun.changeId()));
  }

  static ReplaceLoad start(
      GenlockClient client,
      ClientContext context,
      SourceWriter writer,
      DataChangeReply begun,
      String caller,
      boolean needsValueChecks) {
    ReplaceLoad load = new ReplaceLoad(client, context, writer, begun, caller, needsValueChecks);
    context.loop.execute(load::scheduleKeepAlive);
    return load;
  }

  private void scheduleKeepAlive() {
    context.loop.schedule(
        KEEP_ALIVE_INTERVAL_NANOS,
        () -> {
          if (!ended && !context.isClosed()) {
            if (keepAlive.isDone()) {
              keepAlive = client.callAdminAsync(query);
            }
            scheduleKeepAlive();
          }
        });
  }

  /** Writes rows of the snapshot, which are dated up to its time. */
  public WriteResult write(List<? extends Map<String, ?>> rows) {
    return context.await(() -> trackWrite(() -> submitRows(rows, true)));
  }

  /** Like {@link #write}, but fails with OVERLOADED instead of waiting for buffer space. */
  public CompletableFuture<WriteResult> writeAsync(List<? extends Map<String, ?>> rows) {
    return trackWrite(() -> submitRows(rows, false));
  }

  /** Like {@link #writeAsync}, for a row block. */
  public CompletableFuture<WriteResult> writeBlockAsync(byte[] rowBlock) {
    return writeBlockAsync(rowBlock, new BitSet(0));
  }

  /** See {@link SourceWriter#writeBlockAsync(byte[], BitSet, WriteMode)}. */
  public CompletableFuture<WriteResult> writeBlockAsync(byte[] rowBlock, BitSet omittedCopies) {
    return trackWrite(
        () -> {
          CompletableFuture<WriteResult> write =
              writer.writeBlockAsync(rowBlock, omittedCopies, mode);
          if (!write.isCompletedExceptionally()) {
            addLoadedRows(() -> rowBlock);
          }
          return write;
        });
  }

  private CompletableFuture<WriteResult> submitRows(
      List<? extends Map<String, ?>> rows, boolean waitForSpace) {
    addLoadedRows(() -> writer.encodeRows(rows, 0));
    return writer.submitRows(rows, mode, waitForSpace);
  }

  private void addLoadedRows(Supplier<byte[]> encodeRows) {
    if (loadedColumns != null) {
      loadedColumns.addRows(encodeRows);
    }
  }

  private CompletableFuture<Void> recordLoadedColumns() {
    return loadedColumns == null
        ? CompletableFuture.completedFuture(null)
        : loadedColumns.recordNames(options.caller());
  }

  private CompletableFuture<WriteResult> trackWrite(
      Supplier<CompletableFuture<WriteResult>> submit) {
    CompletableFuture<WriteResult> started = new CompletableFuture<>();
    synchronized (this) {
      if (sealing) {
        throw new IllegalStateException("the replace load is sealed or closed");
      }
      savedRowCount =
          savedRowCount.thenCombine(started, (count, result) -> count + result.rowCount());
    }
    CompletableFuture<WriteResult> write;
    try {
      write =
          ClientContext.copyOutcome(ClientContext.catchFailure(submit))
              .exceptionallyCompose(this::explainFencing);
    } catch (RuntimeException | Error e) {
      started.completeExceptionally(
          new GenlockException(ErrorCode.INVALID_ARGUMENT, "a write of the load threw " + e, e));
      throw e;
    }
    CompletableFuture<?> unused =
        write.whenComplete(
            (result, error) -> {
              if (error == null) {
                started.complete(result);
              } else {
                started.completeExceptionally(error);
              }
            });
    return ClientContext.copyOutcome(started);
  }

  /** A store node knows only that the load has ended. The registry knows why. */
  private CompletableFuture<WriteResult> explainFencing(Throwable error) {
    if (!(error instanceof GenlockException refusal)
        || refusal.getCode() != ErrorCode.WRITER_FENCED) {
      return CompletableFuture.failedFuture(error);
    }
    return client
        .callAdminAsync(query)
        .handle(
            (change, queryError) -> {
              Refusal failure = change == null ? null : change.failure();
              throw failure == null
                  ? refusal
                  : new GenlockException(failure.code(), failure.message());
            });
  }

  /**
   * Waits for all writes, and returns once every shard serves the new version. It fails, and the
   * old version stays, if any write has failed or the load would delete too many rows.
   */
  public DataChangeReply seal() {
    return context.await(this::sealAsync);
  }

  public synchronized CompletableFuture<DataChangeReply> sealAsync() {
    sealing = true;
    DataVersionClient versions = client.getDataVersionClient();
    return ClientContext.runFirst(
        savedRowCount
            .thenCompose(rowCount -> recordLoadedColumns().thenApply(unused -> rowCount))
            .thenCompose(
                rowCount ->
                    versions.sendStep(
                        new AdminRequest.SealReplace(
                            query.source(), query.generation(), query.changeId(), rowCount),
                        options))
            .thenCompose(
                merging -> {
                  ended = true;
                  return versions.whenServed(merging);
                }),
        error -> {});
  }

  /** Abandons the load, unless the registry has accepted its seal. */
  public synchronized CompletableFuture<Void> closeAsync() {
    sealing = true;
    if (ended) {
      return CompletableFuture.completedFuture(null);
    }
    ended = true;
    return ClientContext.discardResult(
        client.callAdminAsync(
            new AdminRequest.AbandonDataChange(
                query.source(), query.generation(), query.changeId()),
            options));
  }

  @Override
  public void close() {
    context.await(this::closeAsync);
  }
}
