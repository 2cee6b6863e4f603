package dev.genlock.ingest.kafka;

import dev.genlock.client.bulk.BulkClient;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.protocol.serving.ClientReply;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the store for the rows that {@link DeleteOrderTracker} has evicted. */
record DeleteResolver(BulkClient client, SourceGeneration source, RecordDecoder decoder) {
  private static final Logger LOG = LoggerFactory.getLogger(DeleteResolver.class);
  private static final int MAX_PENDING_READ_COUNT = 256;

  /**
   * Appends each of the saved {@code deletes} again that an earlier row has survived. It outlasts
   * an outage of the store, unless {@code isStopping}.
   */
  void appendLostDeletes(
      RowBatch batch, List<RowBatch.UnorderedDelete> deletes, BooleanSupplier isStopping) {
    int index = 0;
    while (index < deletes.size()) {
      List<CompletableFuture<ClientReply.StoredTimes>> reads =
          deletes.subList(index, Math.min(deletes.size(), index + MAX_PENDING_READ_COUNT)).stream()
              .map(delete -> client.readStoredTimesAsync(source, delete.key()))
              .toList();
      try {
        for (CompletableFuture<ClientReply.StoredTimes> read : reads) {
          ClientReply.StoredTimes stored = read.join();
          decoder.reorderDelete(
              batch,
              deletes.get(index++),
              new DeleteOrderTracker.RowTimes(stored.eventMicros(), stored.createdMicros()));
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
  }
}
