package dev.genlock.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.ingest.kafka.RecordSource.LogRange;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/** A topic in memory, with retention, compaction and truncation. */
final class MemoryTopic {
  private static final class Log {
    final NavigableMap<Long, ConsumerRecord<byte[], byte[]>> records = new TreeMap<>();
    long startOffset;
    long endOffset;
    int leaderEpoch;
  }

  private final String name;
  private final List<Log> logs = new ArrayList<>();
  private int creationCount = 1;
  private @Nullable Duration deleteRetention;

  MemoryTopic(String name, int partitionCount) {
    this.name = name;
    growTo(partitionCount);
  }

  String getName() {
    return name;
  }

  String getId() {
    return name + "/" + new Uuid(1, creationCount);
  }

  void growTo(int partitionCount) {
    while (logs.size() < partitionCount) {
      logs.add(new Log());
    }
  }

  void recreate() {
    creationCount++;
    logs.replaceAll(_ -> new Log());
  }

  void enableCompaction(Duration retention) {
    deleteRetention = retention;
  }

  /** Returns the offset of the new record. */
  long append(int partition, long timestampMillis, @Nullable String key, @Nullable String value) {
    Log log = logs.get(partition);
    log.records.put(
        log.endOffset,
        new ConsumerRecord<>(
            name,
            partition,
            log.endOffset,
            timestampMillis,
            TimestampType.CREATE_TIME,
            0,
            0,
            key == null ? null : key.getBytes(UTF_8),
            value == null ? null : value.getBytes(UTF_8),
            new RecordHeaders(),
            Optional.of(log.leaderEpoch)));
    return log.endOffset++;
  }

  long getEndOffset(int partition) {
    return logs.get(partition).endOffset;
  }

  void deleteBefore(int partition, long offset) {
    Log log = logs.get(partition);
    log.startOffset = Math.max(log.startOffset, offset);
    log.records.headMap(offset).clear();
  }

  /** Discards the offsets from {@code offset} on, as an unclean election does. */
  void truncateTo(int partition, long offset) {
    truncateWithinEpoch(partition, offset);
    logs.get(partition).leaderEpoch++;
  }

  void truncateWithinEpoch(int partition, long offset) {
    Log log = logs.get(partition);
    log.records.tailMap(offset).clear();
    log.endOffset = offset;
  }

  /** Keeps the last record of each key, unless it has no value and {@code isExpired}. */
  void compact(Predicate<ConsumerRecord<byte[], byte[]>> isExpired) {
    for (Log log : logs) {
      Map<String, ConsumerRecord<byte[], byte[]>> lastRecords = new HashMap<>();
      log.records
          .values()
          .forEach(record -> lastRecords.put(new String(record.key(), UTF_8), record));
      log.records.values().retainAll(lastRecords.values());
      log.records.values().removeIf(record -> record.value() == null && isExpired.test(record));
    }
  }

  /** Returns a reader each of whose polls has up to three records of a random partition. */
  RecordSource openSource(Random random) {
    return new RecordSource() {
      private final Map<Integer, Long> positions = new TreeMap<>();

      @Override
      public Topic fetchTopic() {
        return new Topic(
            getId(),
            logs.stream()
                .map(log -> new LogRange(log.startOffset, log.endOffset, log.leaderEpoch))
                .toList(),
            deleteRetention,
            true);
      }

      @Override
      public List<Long> fetchOffsetsAt(Instant time) {
        return logs.stream()
            .map(
                log ->
                    log.records.values().stream()
                        .filter(record -> record.timestamp() >= time.toEpochMilli())
                        .map(ConsumerRecord::offset)
                        .findFirst()
                        .orElse(-1L))
            .toList();
      }

      @Override
      public List<Long> fetchFirstTimestamps() {
        return logs.stream()
            .map(
                log ->
                    log.records.values().stream()
                        .map(ConsumerRecord::timestamp)
                        .findFirst()
                        .orElse(-1L))
            .toList();
      }

      @Override
      public boolean isPositioned(int partition) {
        return positions.containsKey(partition);
      }

      @Override
      public void seek(int partition, long offset) {
        positions.put(partition, offset);
      }

      @Override
      public ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout) {
        List<Integer> unread =
            positions.keySet().stream()
                .filter(partition -> positions.get(partition) != getEndOffset(partition))
                .toList();
        if (unread.isEmpty()) {
          return ConsumerRecords.empty();
        }
        int number = unread.get(random.nextInt(unread.size()));
        TopicPartition partition = new TopicPartition(name, number);
        Log log = logs.get(number);
        long position = positions.get(number);
        if (position < log.startOffset || position > log.endOffset) {
          throw new OffsetOutOfRangeException(Map.of(partition, position));
        }
        List<ConsumerRecord<byte[], byte[]>> records =
            log.records.tailMap(position).values().stream().limit(1 + random.nextInt(3)).toList();
        long nextOffset = records.isEmpty() ? log.endOffset : records.getLast().offset() + 1;
        positions.put(number, nextOffset);
        return new ConsumerRecords<>(
            records.isEmpty() ? Map.of() : Map.of(partition, records),
            Map.of(partition, new OffsetAndMetadata(nextOffset)));
      }
    };
  }
}
