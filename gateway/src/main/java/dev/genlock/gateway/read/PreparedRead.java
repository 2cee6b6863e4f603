package dev.genlock.gateway.read;

import dev.genlock.client.FeatureBatch;
import dev.genlock.client.FeatureInfo;
import dev.genlock.client.FeatureReader;
import dev.genlock.client.KeyBatch;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** A read that is parsed and authorized, and the function that encodes its result as JSON. */
public record PreparedRead(
    FeatureReader reader, KeyBatch keys, Function<FeatureBatch, byte[]> encoder) {
  /** Bounds the time for which encoding delays the other connections of an event loop. */
  private static final int MAX_EVENT_LOOP_VALUE_COUNT = 2000;

  private static final int ASSUMED_LIST_LENGTH = 100;

  /** Waits for the result, and returns the reply. */
  public byte[] execute() {
    return encoder.apply(reader.getVectors(keys));
  }

  /** Encodes a small result on {@code eventLoop}, and a large one on {@code blockingExecutor}. */
  public CompletableFuture<byte[]> executeAsync(Executor eventLoop, Executor blockingExecutor) {
    if (estimateValueCount() > MAX_EVENT_LOOP_VALUE_COUNT) {
      return CompletableFuture.supplyAsync(this::execute, blockingExecutor);
    }
    return reader
        .getVectorsAsync(keys)
        .thenComposeAsync(
            // The event loop may have been paused since the client checked the lease.
            batch ->
                System.nanoTime() - batch.getLeaseEndNanos() < 0
                    ? CompletableFuture.completedFuture(encoder.apply(batch))
                    : CompletableFuture.supplyAsync(this::execute, blockingExecutor),
            eventLoop);
  }

  private long estimateValueCount() {
    long countPerVector = 0;
    for (FeatureInfo feature : reader.getFeatures()) {
      countPerVector += feature.type().isList() ? ASSUMED_LIST_LENGTH : 1;
    }
    return countPerVector * keys.getVectorCount();
  }
}
