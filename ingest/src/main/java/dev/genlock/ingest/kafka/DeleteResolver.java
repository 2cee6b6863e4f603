package dev.genlock.ingest.kafka;

import dev.genlock.client.bulk.BulkClient;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.serving.ClientReply;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the store for the rows that {@link DeleteOrderTracker} has evicted. */
record DeleteResolver(BulkClient client, SourceGeneration source) {
  private static final Logger LOG = LoggerFactory.getLogger(DeleteResolver.class);
  private static final int MAX_PENDING_READ_COUNT = 256;

  /** Reads distinct {@code keys}. It outlasts an outage of the store, unless {@code isStopping}. */
  Map<ByteBuffer, ClientReply.StoredTimes> readStoredTimes(
      List<ByteBuffer> keys, BooleanSupplier isStopping) {
    Map<ByteBuffer, ClientReply.StoredTimes> times = new HashMap<>();
    while (times.size() < keys.size()) {
      List<CompletableFuture<ClientReply.StoredTimes>> reads =
          keys.subList(times.size(), keys.size()).stream()
              .limit(MAX_PENDING_READ_COUNT)
              .map(key -> client.readStoredTimesAsync(source, copyBytes(key)))
              .toList();
      try {
        for (CompletableFuture<ClientReply.StoredTimes> read : reads) {
          times.put(keys.get(times.size()), read.join());
        }
      } catch (CompletionException error) {
        if (isStopping.getAsBoolean()
            || !(error.getCause() instanceof GenlockException cause)
            || !cause.getCode().isRetryable()) {
          throw error;
        }
        LOG.warn("The lookup of a deleted key failed and will be repeated: {}", cause.getMessage());
      }
    }
    return times;
  }

  private static byte[] copyBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.capacity()];
    buffer.get(0, bytes);
    return bytes;
  }
}
