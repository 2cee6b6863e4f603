package dev.genlock.ingest.kafka;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** The log of one topic. It knows nothing of rows or checkpoints. */
interface RecordSource {
  int UNKNOWN_EPOCH = -1;

  /**
   * {@code endOffset} is the high watermark, so records behind an open transaction count as lag.
   */
  record LogRange(long startOffset, long endOffset, int leaderEpoch) {}

  /**
   * The topic at one moment.
   *
   * @param id the name and the broker's id, because the offsets of a recreated topic are unrelated
   *     to the old ones
   * @param ranges by partition number
   * @param deleteRetention how long compaction keeps a delete, or null without compaction
   * @param isConfirmed whether no replica can lead a partition beyond the end of its range
   */
  record Topic(
      String id, List<LogRange> ranges, @Nullable Duration deleteRetention, boolean isConfirmed) {
    /** Matches the partitions of ingest nodes, and not those that other jobs name. */
    private static final Pattern PARTITION_NAME = Pattern.compile("[\\w.-]+/[\\w-]{22}/[0-9]+");

    boolean isOtherTopicsPartition(String name) {
      return !name.startsWith(id + "/") && PARTITION_NAME.matcher(name).matches();
    }

    List<Long> listEndOffsets() {
      return ranges.stream().map(LogRange::endOffset).toList();
    }
  }

  /** Returns the current state of the topic, or throws {@link RetriableException}. */
  Topic fetchTopic();

  /**
   * Returns the offset of each partition's first record with a timestamp at or after {@code time},
   * or -1 if it has none.
   */
  List<Long> fetchOffsetsAt(Instant time);

  /** Returns the timestamp of each partition's first committed record, or -1 if none is found. */
  List<Long> fetchFirstTimestamps();

  /** Returns whether {@link #seek} is in effect. {@link #fetchTopic} may undo it. */
  boolean isPositioned(int partition);

  void seek(int partition, long offset);

  /** Returns the next records, or throws {@link OffsetOutOfRangeException}. */
  ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout);
}
