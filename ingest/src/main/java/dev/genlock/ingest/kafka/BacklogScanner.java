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
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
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
 * Decides which records without an added column a new writer may pass over: the <i>leading</i> ones
 * before a partition's first row, and those that a rolling deploy of producers leaves after it. It
 * may not if it would serve an earlier row of the key.
 */
final class BacklogScanner {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** The heap of one incomplete record, and of the complete one with its key, without the keys. */
  private static final int RECORD_OVERHEAD_BYTES = 384;

  private static final Comparator<ScannedRecord> TIME_ORDER =
      Comparator.comparingLong(ScannedRecord::eventMicros)
          .thenComparingLong(ScannedRecord::timestampMillis);

  /** From {@code fromOffset}, inclusive, to {@code toOffset}, exclusive. */
  record Backlog(TopicPartition partition, long fromOffset, long toOffset) {}

  private record ScannedRecord(
      int partition,
      long offset,
      ByteBuffer key,
      long eventMicros,
      long timestampMillis,
      boolean lacksColumn,
      boolean isDelete) {
    boolean supersedesRecord(ScannedRecord other) {
      return eventMicros == other.eventMicros && partition == other.partition
          ? offset > other.offset
          : TIME_ORDER.compare(this, other) > 0;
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
   * Returns the offset at which passing over ends, by partition number. In the other partitions it
   * ends at the first row. It ends before some record without the column if any must not be passed
   * over, or if the records to compare do not fit in a quarter of the heap.
   *
   * @param maxEventMicros a record after this time is invalid in every generation
   * @throws TimeoutException if the node is stopping, or the log no longer has an offset
   */
  Map<Integer, Long> findPassOverEndOffsets(List<Backlog> backlogs, long maxEventMicros) {
    Map<Integer, ScannedRecord> oldestRows = new HashMap<>();
    Map<Integer, ScannedRecord> newestLeadingRecords = new HashMap<>();
    List<ScannedRecord> incomplete = new ArrayList<>();
    readRecords(
        backlogs,
        record -> {
          if (!record.lacksColumn && !record.isDelete) {
            oldestRows.merge(record.partition, record, BinaryOperator.minBy(TIME_ORDER));
          } else if (record.lacksColumn && !oldestRows.containsKey(record.partition)) {
            if (record.eventMicros <= maxEventMicros) {
              newestLeadingRecords.merge(
                  record.partition, record, BinaryOperator.maxBy(TIME_ORDER));
            }
          } else if (record.lacksColumn && freeBytes >= 0) {
            incomplete.add(record);
            reserveBytes(record);
          }
        });
    Set<ByteBuffer> keys =
        incomplete.stream().map(ScannedRecord::key).collect(Collectors.toCollection(HashSet::new));
    ScannedRecord newestLeading =
        newestLeadingRecords.values().stream().max(TIME_ORDER).orElse(null);
    if (freeBytes < 0) {
      return Map.of();
    } else if (newestLeading != null
        && oldestRows.values().stream()
            .anyMatch(row -> TIME_ORDER.compare(row, newestLeading) <= 0)) {
      collectKeysUpTo(backlogs, newestLeading, keys);
      if (freeBytes < 0) {
        return Map.of(newestLeading.partition, newestLeading.offset);
      }
    }
    ScannedRecord missed = keys.isEmpty() ? null : findMissedRecord(backlogs, keys, maxEventMicros);
    if (missed != null) {
      return incomplete.contains(missed) ? Map.of() : Map.of(missed.partition, missed.offset);
    }
    return incomplete.stream()
        .collect(
            Collectors.toMap(ScannedRecord::partition, record -> record.offset + 1, Math::max));
  }

  /** Returns the offset after the last record of {@code range}, or its start if it has none. */
  long findOffsetAfterLastRecord(Backlog range) {
    AtomicLong result = new AtomicLong(range.fromOffset);
    for (long toOffset = range.toOffset; toOffset > result.get(); ) {
      long fromOffset = Math.max(range.fromOffset, 2 * toOffset - range.toOffset - 1);
      consumeRecords(
          List.of(new Backlog(range.partition, fromOffset, toOffset)),
          record -> result.set(record.offset() + 1));
      toOffset = fromOffset;
    }
    return result.get();
  }

  private void reserveBytes(ScannedRecord record) {
    freeBytes -= RECORD_OVERHEAD_BYTES + 2L * record.key.capacity();
  }

  /** Adds the keys of the complete rows that {@code newest} may supersede. */
  private void collectKeysUpTo(List<Backlog> backlogs, ScannedRecord newest, Set<ByteBuffer> keys) {
    readRecords(
        backlogs,
        record -> {
          if (!record.lacksColumn
              && !record.isDelete
              && TIME_ORDER.compare(record, newest) <= 0
              && freeBytes >= 0
              && keys.add(record.key)) {
            reserveBytes(record);
          }
        });
  }

  /** Returns a record without the column whose key would be served with an earlier row. */
  private @Nullable ScannedRecord findMissedRecord(
      List<Backlog> backlogs, Set<ByteBuffer> keys, long maxEventMicros) {
    Map<ByteBuffer, ScannedRecord> served = new HashMap<>();
    Map<ByteBuffer, ScannedRecord> passedOver = new HashMap<>();
    readRecords(
        backlogs,
        record -> {
          if (keys.contains(record.key) && record.eventMicros <= maxEventMicros) {
            (record.lacksColumn ? passedOver : served)
                .merge(
                    record.key,
                    record,
                    (known, next) -> next.supersedesRecord(known) ? next : known);
          }
        });
    return passedOver.values().stream()
        .filter(
            record -> {
              ScannedRecord row = served.get(record.key);
              return row != null && !row.isDelete && !row.supersedesRecord(record);
            })
        .max(TIME_ORDER)
        .orElse(null);
  }

  private void readRecords(List<Backlog> backlogs, Consumer<ScannedRecord> listener) {
    consumeRecords(
        backlogs, record -> Optional.ofNullable(tryDecodeRecord(record)).ifPresent(listener));
  }

  private void consumeRecords(
      List<Backlog> backlogs, Consumer<ConsumerRecord<byte[], byte[]>> listener) {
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
          if (record.offset() < endOffset) {
            listener.accept(record);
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
          record.timestamp(),
          lacksColumn.test(fields),
          RecordDecoder.isDelete(fields));
    } catch (GenlockException | AmbiguousRecordException error) {
      return null;
    }
  }
}
