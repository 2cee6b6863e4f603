package dev.genlock.ingest.kafka;

import dev.genlock.ingest.format.SchemaRegistryException;
import dev.genlock.ingest.kafka.ParallelDecoder.PreparedRecord;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link RecordDecoder} that waits for an unreachable schema registry. The source lags meanwhile.
 */
final class WaitingDecoder {
  private static final Logger LOG = LoggerFactory.getLogger(WaitingDecoder.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final RecordDecoder decoder;
  private final ParallelDecoder parallelDecoder;
  private final BooleanSupplier isStopping;
  private volatile boolean isWaiting;

  WaitingDecoder(RecordDecoder decoder, Executor executor, BooleanSupplier isStopping) {
    parallelDecoder = new ParallelDecoder(decoder, executor);
    this.decoder = decoder;
    this.isStopping = isStopping;
  }

  /** Thread-safe, unlike the other methods. */
  boolean isWaiting() {
    return isWaiting;
  }

  boolean hasForeignRecordKeys() {
    return decoder.hasForeignRecordKeys();
  }

  int getState() {
    return decoder.getState();
  }

  void restoreState(int state) {
    decoder.restoreState(state);
  }

  /** Starts to decode {@code records} on other threads. */
  CompletableFuture<List<PreparedRecord>> prepareRecords(
      List<ConsumerRecord<byte[], byte[]>> records) {
    return parallelDecoder.prepareRecords(records, decoder.getState());
  }

  @Nullable DecodedRow decodeRecord(PreparedRecord prepared) {
    if (prepared.row() != null && prepared.decoderState() == decoder.getState()) {
      return prepared.row();
    }
    try {
      while (true) {
        try {
          return decoder.decodeRecord(prepared.record());
        } catch (SchemaRegistryException error) {
          if (!error.isRetryable() || isStopping.getAsBoolean()) {
            throw error;
          }
          isWaiting = true;
          LOG.warn("Waiting for the schema registry: {}", error.getMessage());
          LockSupport.parkNanos(RETRY_DELAY.toNanos());
        }
      }
    } finally {
      if (isWaiting) {
        isWaiting = false;
      }
    }
  }
}
