package dev.genlock.ingest.kafka;

import dev.genlock.core.definition.SourceDefinition;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.EpochUnit;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.SourceRowEncoder;
import dev.genlock.ingest.format.AmbiguousRecordException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which records without an added column a new writer may pass over after its first row, as
 * a rolling deploy of producers leaves them. It may not if it would serve an earlier row of the
 * key.
 */
final class BacklogScanner {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** The heap of one incomplete record, and of the complete one with its key, without the keys. */
  private static final int RECORD_OVERHEAD_BYTES = 384;

  /** From {@code fromOffset}, inclusive, to {@code toOffset}, exclusive. */
  record Backlog(TopicPartition partition, long fromOffset, long toOffset) {}

  private record ScannedRecord(
      int partition,
      long offset,
      ByteBuffer key,
      long eventMicros,
      boolean lacksColumn,
      boolean isDelete) {
    boolean supersedesRecord(ScannedRecord other) {
      return eventMicros > other.eventMicros
          || (eventMicros == other.eventMicros
              && partition == other.partition
              && offset > other.offset);
    }
  }

  private final IngestSettings settings;
  private final String timestampField;
  private final SourceRowEncoder encoder;
  private final Function<ConsumerRecord<byte[], byte[]>, Map<String, @Nullable Object>> parser;
  private final Predicate<Map<String, @Nullable Object>> lacksColumn;
  private final BooleanSupplier isStopping;
  private long freeBytes = Runtime.getRuntime().maxMemory() / 4;

  BacklogScanner(
      SourceDefinition definition,
      IngestSettings settings,
      Function<ConsumerRecord<byte[], byte[]>, Map<String, @Nullable Object>> parser,
      Predicate<Map<String, @Nullable Object>> lacksColumn,
      BooleanSupplier isStopping) {
    this.settings = settings;
    this.parser = parser;
    this.lacksColumn = lacksColumn;
    this.isStopping = isStopping;
    timestampField = definition.timestampField();
    encoder = new SourceRowEncoder(definition);
  }

  /**
   * Returns the offset after the last such record, by partition number. The result is empty if any
   * must not be passed over, or if they do not fit in a quarter of the heap.
   *
   * @throws TimeoutException if the node is stopping, or the log no longer has an offset
   */
  Map<Integer, Long> findPassOverEndOffsets(List<Backlog> backlogs) {
    Set<Integer> partitionsWithRows = new HashSet<>();
    List<ScannedRecord> incomplete = new ArrayList<>();
    readRecords(
        backlogs,
        record -> {
          if (!record.lacksColumn && !record.isDelete) {
            partitionsWithRows.add(record.partition);
          } else if (record.lacksColumn
              && partitionsWithRows.contains(record.partition)
              && freeBytes >= 0) {
            incomplete.add(record);
            freeBytes -= RECORD_OVERHEAD_BYTES + 2L * record.key.capacity();
          }
        });
    if (incomplete.isEmpty() || freeBytes < 0) {
      return Map.of();
    }
    Set<ByteBuffer> keys = incomplete.stream().map(ScannedRecord::key).collect(Collectors.toSet());
    Map<ByteBuffer, ScannedRecord> served = new HashMap<>();
    readRecords(
        backlogs,
        record -> {
          if (!record.lacksColumn && keys.contains(record.key)) {
            served.merge(
                record.key, record, (known, next) -> next.supersedesRecord(known) ? next : known);
          }
        });
    for (ScannedRecord record : incomplete) {
      ScannedRecord row = served.get(record.key);
      if (row != null && !row.isDelete && !row.supersedesRecord(record)) {
        return Map.of();
      }
    }
    return incomplete.stream()
        .collect(
            Collectors.toMap(ScannedRecord::partition, record -> record.offset + 1, Math::max));
  }

  private void readRecords(List<Backlog> backlogs, Consumer<ScannedRecord> listener) {
    Map<TopicPartition, Long> endOffsets =
        backlogs.stream()
            .filter(backlog -> backlog.fromOffset < backlog.toOffset)
            .collect(Collectors.toMap(Backlog::partition, Backlog::toOffset));
    KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(
            settings.createConsumerProperties(),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    try {
      consumer.assign(endOffsets.keySet());
      backlogs.stream()
          .filter(backlog -> endOffsets.containsKey(backlog.partition))
          .forEach(backlog -> consumer.seek(backlog.partition, backlog.fromOffset));
      while (!endOffsets.isEmpty()) {
        if (isStopping.getAsBoolean()) {
          throw new TimeoutException("the node was stopped during the scan of the backlog");
        }
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
          long endOffset =
              endOffsets.getOrDefault(new TopicPartition(record.topic(), record.partition()), 0L);
          ScannedRecord scanned = record.offset() < endOffset ? tryDecodeRecord(record) : null;
          if (scanned != null) {
            listener.accept(scanned);
          }
        }
        List<TopicPartition> finished =
            endOffsets.entrySet().stream()
                .filter(end -> consumer.position(end.getKey()) >= end.getValue())
                .map(Map.Entry::getKey)
                .toList();
        consumer.pause(finished);
        finished.forEach(endOffsets::remove);
      }
    } catch (OffsetOutOfRangeException error) {
      throw new TimeoutException("the log changed during the scan of the backlog", error);
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  /** Returns null for an invalid record, which the ingester reports when it reaches it. */
  private @Nullable ScannedRecord tryDecodeRecord(ConsumerRecord<byte[], byte[]> record) {
    try {
      Map<String, @Nullable Object> fields = parser.apply(record);
      Object time = fields.get(timestampField);
      if (time == null) {
        return null;
      }
      // A tombstone needs no columns.
      encoder.encodeRow(
          Map.of(
              timestampField,
              Objects.requireNonNull(EpochUnit.convertNumbers(settings.epochUnit(), time)),
              SourceRowEncoder.DELETE_FIELD,
              true),
          0);
      long eventMicros = RowHeader.getEventTimeMicros(encoder.getOutput(), 0);
      return new ScannedRecord(
          record.partition(),
          record.offset(),
          ByteBuffer.wrap(encoder.encodeKey(fields)),
          eventMicros,
          lacksColumn.test(fields),
          RecordDecoder.isDelete(fields));
    } catch (GenlockException | AmbiguousRecordException error) {
      return null;
    }
  }
}
