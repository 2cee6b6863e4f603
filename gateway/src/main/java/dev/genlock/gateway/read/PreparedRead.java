package dev.genlock.gateway.read;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureInfo;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.KeyBatch;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A read that is parsed and authorized, and the function that encodes its result as a reply.
 *
 * @param addMemory reserves heap for the rows as they arrive, or throws
 * @param maxEventLoopValueCount bounds the time for which {@code encoder} delays the other
 *     connections of an event loop
 */
public record PreparedRead<R>(
    FeatureReader reader,
    KeyBatch keys,
    LongConsumer addMemory,
    Function<FeatureBatch, R> encoder,
    int maxEventLoopValueCount) {
  /** For an encoder that formats or boxes each value. */
  private static final int MAX_FORMATTED_VALUE_COUNT = 2000;

  /** For an encoder that copies the bytes of numbers. */
  public static final int MAX_COPIED_VALUE_COUNT = 40_000;

  public static final int MAX_EVENT_LOOP_REQUEST_SIZE = 16 << 10;

  /** The number of values does not bound their lengths. */
  private static final int MAX_EVENT_LOOP_ROW_BYTES = 1 << 20;

  private static final int ASSUMED_LIST_LENGTH = 100;

  /** Creates a read whose {@code encoder} formats or boxes each value. */
  public PreparedRead(
      FeatureReader reader,
      KeyBatch keys,
      LongConsumer addMemory,
      Function<FeatureBatch, R> encoder) {
    this(reader, keys, addMemory, encoder, MAX_FORMATTED_VALUE_COUNT);
  }

  /** Prepares a read. Unless {@code mayBlock}, it returns null if its reader is not cached. */
  @FunctionalInterface
  public interface Preparer<R> {
    @Nullable PreparedRead<R> prepare(boolean mayBlock);
  }

  /**
   * Prepares and executes a read. Call it on {@code eventLoop}, where a small read stays, which
   * saves two thread switches (journal/gateway-reads.md).
   */
  public static <R> CompletableFuture<R> start(
      int requestSize, Preparer<R> preparer, Executor eventLoop, Executor blockingExecutor) {
    PreparedRead<R> read =
        requestSize <= MAX_EVENT_LOOP_REQUEST_SIZE ? preparer.prepare(false) : null;
    return read != null
        ? read.executeAsync(eventLoop, blockingExecutor)
        : CompletableFuture.supplyAsync(
            () -> Objects.requireNonNull(preparer.prepare(true)).execute(), blockingExecutor);
  }

  /** Returns the same read, whose reply then passes through {@code converter}. */
  public <T> PreparedRead<T> convertReply(Function<R, T> converter) {
    return new PreparedRead<>(
        reader, keys, addMemory, encoder.andThen(converter), maxEventLoopValueCount);
  }

  /** Waits for the result, and returns the reply. */
  public R execute() {
    return encodeReply(reader.getVectors(keys, addMemory));
  }

  private R encodeReply(FeatureBatch batch) {
    if (reader.hasInterpretedFeature()) {
      batch.computeRequestFeatures(
          addMemory, new ComputationLimit(System::nanoTime, batch.getLeaseEndNanos()));
    } else {
      batch.computeRequestFeatures(addMemory);
    }
    return encoder.apply(batch);
  }

  /** Encodes a small result on {@code eventLoop}, and a large one on {@code blockingExecutor}. */
  public CompletableFuture<R> executeAsync(Executor eventLoop, Executor blockingExecutor) {
    if (estimateValueCount() > maxEventLoopValueCount || reader.hasInterpretedFeature()) {
      return CompletableFuture.supplyAsync(this::execute, blockingExecutor);
    }
    return reader
        .getVectorsAsync(keys, addMemory)
        .thenComposeAsync(
            batch ->
                isLeased(batch) && batch.computeRowBytes() <= MAX_EVENT_LOOP_ROW_BYTES
                    ? CompletableFuture.completedFuture(encodeReply(batch))
                    : CompletableFuture.supplyAsync(
                        () -> isLeased(batch) ? encodeReply(batch) : execute(), blockingExecutor),
            eventLoop);
  }

  /** This thread may have been paused since the client checked the lease. */
  private static boolean isLeased(FeatureBatch batch) {
    return System.nanoTime() - batch.getLeaseEndNanos() < 0;
  }

  private long estimateValueCount() {
    long countPerVector = 0;
    for (FeatureInfo feature : reader.getFeatures()) {
      countPerVector += feature.type().isList() ? ASSUMED_LIST_LENGTH : 1;
    }
    return countPerVector * keys.getVectorCount();
  }
}
