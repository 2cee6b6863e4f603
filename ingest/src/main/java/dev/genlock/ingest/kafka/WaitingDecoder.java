package dev.genlock.ingest.kafka;

import dev.genlock.ingest.format.SchemaRegistryException;
import java.time.Duration;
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

  private final BooleanSupplier isStopping;
  private volatile boolean isWaiting;

  WaitingDecoder(RecordDecoder decoder, BooleanSupplier isStopping) {
    this.decoder = decoder;
    this.isStopping = isStopping;
  }

  /** Thread-safe, unlike {@link #decodeRecord}. */
  boolean isWaiting() {
    return isWaiting;
  }

  @Nullable DecodedRow decodeRecord(ConsumerRecord<byte[], byte[]> record) {
    try {
      while (true) {
        try {
          return decoder.decodeRecord(record);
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
