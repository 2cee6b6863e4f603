package dev.genlock.ingest.kafka;

import dev.genlock.client.GenlockClient;
import dev.genlock.client.SourceWriter;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.SourceGeneration;
import dev.genlock.ingest.format.SchemaRegistryClient;
import dev.genlock.ingest.format.SchemaRegistryException;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns the thread that copies one topic into one source generation through a writer session.
 *
 * <p>It opens the session only at its start, because that would later fence its replacement. So it
 * outlasts an outage of Genlock only for the client's write timeout, and ends when it is fenced. It
 * leaves the session open, so that the source lags while no ingester runs.
 */
public final class KafkaIngester implements AutoCloseable {
  /** The write timeout that the client of an ingester should have. */
  public static final Duration WRITE_TIMEOUT = Duration.ofHours(1);

  private static final Logger LOG = LoggerFactory.getLogger(KafkaIngester.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final int READ_AHEAD_BYTES = 4 << 20;
  private static final long MIN_INTERVAL_MICROS = 100_000;
  private static final long MAX_INTERVAL_MICROS = 5_000_000;

  private final IngestSettings settings;
  private final KafkaRecordSource records;
  private final @Nullable SchemaRegistryClient schemaRegistry;
  private final TopicIngester ingester;
  private final long intervalNanos;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private volatile boolean stopping;

  private KafkaIngester(
      GenlockClient client,
      IngestSettings settings,
      SourceWriter writer,
      KafkaRecordSource records,
      @Nullable SchemaRegistryClient schemaRegistry,
      MeterRegistry meters) {
    this.settings = settings;
    this.records = records;
    this.schemaRegistry = schemaRegistry;
    SourceGeneration source = writer.getSource();
    BooleanSupplier isStopping = () -> stopping;
    Tags tags = Tags.of("source", settings.source().toString(), "topic", settings.topic());
    ingester =
        new TopicIngester(
            new IngestContext(
                settings,
                source,
                records,
                new SessionRowSink(client, writer, settings, isStopping),
                new ParallelDecoder(
                    source, settings, schemaRegistry, ForkJoinPool.commonPool(), isStopping),
                READ_AHEAD_BYTES,
                new RecordClock(
                    client::getClusterTimeMicros, client::getMaxClusterTimeMicros, isStopping),
                IngestMetrics.register(meters, tags)));
    intervalNanos =
        TimeUnit.MICROSECONDS.toNanos(
            Math.clamp(source.getMaxLagMicros() / 10, MIN_INTERVAL_MICROS, MAX_INTERVAL_MICROS));
    Gauge.builder("genlock.ingest.lag.offsets", ingester::getLagOffsetCount)
        .tags(tags)
        .register(meters);
    Gauge.builder("genlock.ingest.broker.reachable", () -> ingester.isBrokerReachable() ? 1 : 0)
        .tags(tags)
        .register(meters);
  }

  /** Checks the settings, fences the previous ingester of the same writer, and starts to read. */
  public static KafkaIngester start(
      GenlockClient client, IngestSettings settings, MeterRegistry meters) {
    SourceWriter writer =
        client.openWriter(
            settings.source().name(), settings.source().number(), settings.revision());
    KafkaRecordSource records;
    SchemaRegistryClient schemaRegistry;
    try {
      KafkaSecurity.allowConfiguredTokenSources(settings.kafkaProperties());
      URI url = settings.schemaRegistry();
      schemaRegistry =
          url == null ? null : KafkaSecurity.createRegistryClient(url, settings.kafkaProperties());
      records = new KafkaRecordSource(settings);
    } catch (KafkaException error) {
      throw translateException(settings, error);
    }
    try {
      KafkaIngester ingester =
          new KafkaIngester(client, settings, writer, records, schemaRegistry, meters);
      Thread.ofPlatform().name("genlock-ingest").start(ingester::runUntilStopped);
      return ingester;
    } catch (RuntimeException error) {
      records.close();
      throw error;
    }
  }

  /** Returns whether the broker and both registries answered the latest requests. */
  public boolean isReady() {
    return ingester.isReady() && !termination.isDone();
  }

  /** Completes after {@link #close}, or exceptionally if the ingester fails or is fenced. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Saves and checkpoints the records that were read. It does not close the client. */
  @Override
  public void close() {
    stopping = true;
    termination.exceptionally(_ -> null).join();
  }

  private void runUntilStopped() {
    try {
      try (records;
          schemaRegistry) {
        LOG.info("Reading {}", settings);
        while (!stopping) {
          ingester.refreshTopic();
          copyRecords();
          ingester.startCheckpoint();
        }
        ingester.saveProgress();
      }
      termination.complete(null);
    } catch (KafkaException | SchemaRegistryException error) {
      termination.completeExceptionally(translateException(settings, error));
    } catch (RuntimeException | Error error) {
      termination.completeExceptionally(error);
    }
  }

  /** Copies records for one checkpoint interval. */
  private void copyRecords() {
    long deadlineNanos = System.nanoTime() + intervalNanos;
    if (!ingester.canCopyRecords()) {
      LockSupport.parkNanos(intervalNanos);
    }
    boolean hasRecords = false;
    while (!stopping && ingester.canCopyRecords() && System.nanoTime() - deadlineNanos < 0) {
      hasRecords = ingester.copyRecords(hasRecords ? Duration.ZERO : POLL_TIMEOUT);
    }
  }

  private static GenlockException translateException(
      IngestSettings settings, RuntimeException error) {
    StringBuilder message = new StringBuilder("cannot read topic " + settings.topic());
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause.getMessage() != null && message.indexOf(cause.getMessage()) < 0) {
        message.append(": ").append(cause.getMessage());
      }
    }
    return new GenlockException(ErrorCode.INVALID_ARGUMENT, message.toString(), error);
  }
}
