package dev.genlock.ingest.kafka;

import dev.genlock.client.WriterSession;
import dev.genlock.protocol.admin.CreatedTimeBase;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Owns the Kafka clients of one topic and the position in each of its partitions. Not thread-safe.
 *
 * <p>Offsets are not consecutive in compacted and transactional topics, so records count as lost
 * only if a position is outside the broker's log. A partition's name includes the topic's id,
 * because the offsets of a recreated topic are unrelated to the old ones.
 */
final class TopicReader implements AutoCloseable {
  private static final int REQUEST_TIMEOUT_MILLIS = 5000;

  /** Receives each record once, in the order of its partition, and each range of lost offsets. */
  interface Listener {
    void onRecord(
        ConsumerRecord<byte[], byte[]> record,
        PartitionCursor cursor,
        long createdMicros,
        long clusterMicros);

    void onLoss(String partition, long fromOffset, long toOffset, String cause);
  }

  /**
   * {@code endOffset} is the high watermark, so records behind an open transaction count as lag.
   */
  private record LogRange(long startOffset, long endOffset) {}

  private final IngestSettings settings;
  private final Admin admin;
  private final Map<TopicPartition, PartitionCursor> cursors = new HashMap<>();
  private final Set<TopicPartition> truncatedPartitions = new HashSet<>();
  private KafkaConsumer<byte[], byte[]> consumer;
  private Map<String, Long> resumePositions = Map.of();
  private Map<String, List<CreatedTimeBase>> resumeBases = Map.of();
  private Map<String, Long> resumeStarts = Map.of();
  private long resumeWatermarkMillis;
  private @Nullable String namePrefix;
  private boolean positionsValid;
  private boolean configurationReadable = true;
  private boolean compacted;

  /** Throws {@link KafkaException} for invalid properties. It does not wait for the broker. */
  TopicReader(IngestSettings settings) {
    this.settings = settings;
    consumer = createConsumer();
    try {
      admin = Admin.create(new HashMap<String, Object>(settings.kafkaProperties()));
    } catch (KafkaException error) {
      closeConsumer();
      throw error;
    }
  }

  void resumeSession(WriterSession session) {
    resumePositions = session.getResumePositions();
    resumeStarts = session.getResumeStartPositions();
    resumeBases =
        session.getResumeCreatedTimeBases().stream()
            .collect(Collectors.groupingBy(CreatedTimeBase::partition));
    resumeWatermarkMillis =
        Objects.requireNonNullElse(session.getResumeWatermark(), Instant.EPOCH).toEpochMilli();
  }

  /**
   * Asks the broker for the partitions and their offsets, assigns new partitions, and moves
   * positions that are outside the log.
   *
   * @return the end offset of each partition, by name
   */
  Map<String, Long> refreshPartitions(Listener listener, long clusterMicros) {
    TopicDescription topic = describeTopic();
    Map<TopicPartition, LogRange> ranges = fetchLogRanges(topic);
    compacted = !configurationReadable || fetchCompacted();
    String prefix = topic.name() + "/" + topic.topicId() + "/";
    Map<TopicPartition, ListOffsetsResultInfo> newestRecords =
        namePrefix == null && lacksBase(prefix) ? fetchNewestRecords(topic) : Map.of();
    Instant startTime = settings.startTime();
    Map<TopicPartition, ListOffsetsResultInfo> firstRecords =
        startTime != null && namePrefix == null && resumePositions.isEmpty()
            ? fetchOffsets(topic, OffsetSpec.forTimestamp(Math.max(0, startTime.toEpochMilli())))
            : Map.of();
    if (namePrefix != null && !namePrefix.equals(prefix)) {
      resumePositions = getPositions();
      cursors.clear();
      closeConsumer();
      consumer = createConsumer();
    }
    boolean resumed =
        !cursors.isEmpty()
            || resumePositions.keySet().stream().anyMatch(name -> name.startsWith(prefix));
    if (!resumed && !resumePositions.isEmpty()) {
      Map.Entry<String, Long> old = new TreeMap<>(resumePositions).firstEntry();
      listener.onLoss(old.getKey(), old.getValue(), old.getValue(), "the topic was replaced");
    }
    namePrefix = prefix;
    // A broker with old metadata may omit a partition that another has already reported.
    Set<TopicPartition> assignment = new HashSet<>(cursors.keySet());
    if (assignment.addAll(ranges.keySet())) {
      consumer.assign(assignment);
    }
    Map<String, Long> endOffsets = new HashMap<>();
    ranges.forEach(
        (partition, range) -> {
          String name = prefix + partition.partition();
          if (!cursors.containsKey(partition)) {
            // A partition that was added later starts at 0, so that its expired records are
            // noticed.
            long offset = resumePositions.getOrDefault(name, resumed ? 0 : range.startOffset());
            ListOffsetsResultInfo first = firstRecords.get(partition);
            if (first != null) {
              // An offset of -1 means that every record is older.
              offset =
                  first.offset() < 0
                      ? range.endOffset()
                      : Math.clamp(first.offset(), offset, range.endOffset());
            }
            cursors.put(partition, new PartitionCursor(name, offset, getResumeBases(name)));
            getCursor(partition)
                .setStartOffset(
                    resumePositions.containsKey(name)
                        ? resumeStarts.getOrDefault(name, 0L)
                        : offset);
            positionsValid = false;
          }
          PartitionCursor cursor = getCursor(partition);
          cursor.setEndOffset(range.endOffset());
          ListOffsetsResultInfo newest = newestRecords.get(partition);
          if (newest != null && cursor.getNextOffset() > 0) {
            // Stored rows have created times within the millisecond of their record's timestamp.
            long boundMillis = Math.max(newest.timestamp(), resumeWatermarkMillis);
            cursor.raiseBase(
                cursor.getNextOffset(),
                TimeUnit.MILLISECONDS.toMicros(Math.min(boundMillis, Long.MAX_VALUE - 1) + 1),
                RecordDecoder.computeMaxTimeMicros(clusterMicros));
          }
          endOffsets.put(name, range.endOffset());
        });
    if (!positionsValid) {
      ranges.forEach((partition, range) -> seekPartition(partition, range, listener));
      positionsValid = true;
    }
    return endOffsets;
  }

  /** Returns false if {@link #refreshPartitions} must succeed before the next poll. */
  boolean hasValidPositions() {
    return positionsValid;
  }

  void pollRecords(Duration timeout, Listener listener, long clusterMicros) {
    ConsumerRecords<byte[], byte[]> records;
    try {
      records = consumer.poll(timeout);
    } catch (OffsetOutOfRangeException error) {
      if (error instanceof LogTruncationException) {
        truncatedPartitions.addAll(error.partitions());
      }
      positionsValid = false;
      return;
    }
    for (TopicPartition partition : records.partitions()) {
      PartitionCursor cursor = getCursor(partition);
      for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
        long createdMicros =
            cursor.assignCreatedMicros(
                record.offset(),
                record.timestamp(),
                RecordDecoder.computeMaxTimeMicros(clusterMicros));
        listener.onRecord(record, cursor, createdMicros, clusterMicros);
        cursor.advanceTo(record.offset() + 1);
      }
    }
    // These also pass transaction markers, aborted records and compacted offsets.
    records
        .nextOffsets()
        .forEach(
            (partition, next) -> {
              getCursor(partition).advanceTo(next.offset());
              getCursor(partition).tryMoveStart(next.offset());
            });
  }

  /** Returns the next offset of each partition, by name. */
  Map<String, Long> getPositions() {
    Map<String, Long> positions = new HashMap<>();
    cursors.values().forEach(cursor -> positions.put(cursor.getName(), cursor.getNextOffset()));
    return positions;
  }

  Map<String, Long> getStartPositions() {
    return cursors.values().stream()
        .collect(Collectors.toMap(PartitionCursor::getName, PartitionCursor::getStartOffset));
  }

  List<CreatedTimeBase> getCreatedTimeBases() {
    return cursors.values().stream().flatMap(cursor -> cursor.getBases().stream()).toList();
  }

  /** Returns whether the broker may remove records from within the log, which is no gap. */
  boolean isCompacted() {
    return compacted;
  }

  @Override
  public void close() {
    closeConsumer();
    admin.close(Duration.ZERO);
  }

  private void seekPartition(TopicPartition partition, LogRange range, Listener listener) {
    String name = getCursor(partition).getName();
    long offset = getCursor(partition).getNextOffset();
    List<CreatedTimeBase> bases = getCursor(partition).getBases();
    if (truncatedPartitions.remove(partition) || offset > range.endOffset()) {
      listener.onLoss(
          name, Math.min(offset, range.endOffset()), offset, "the broker truncated its log");
      offset = range.startOffset();
      bases = List.of();
    } else if (offset < range.startOffset()) {
      listener.onLoss(name, offset, range.startOffset(), "the broker deleted them");
      offset = range.startOffset();
    }
    PartitionCursor cursor = new PartitionCursor(name, offset, bases);
    cursor.setStartOffset(Math.min(getCursor(partition).getStartOffset(), range.endOffset()));
    cursor.setEndOffset(range.endOffset());
    cursors.put(partition, cursor);
    consumer.seek(partition, offset);
  }

  /** Returns whether version 0.1, which saved no bases, wrote this topic's checkpoint. */
  private boolean lacksBase(String prefix) {
    return resumePositions.entrySet().stream()
        .anyMatch(
            saved ->
                saved.getKey().startsWith(prefix)
                    && getResumeBases(saved.getKey()).stream()
                        .noneMatch(base -> base.position() == saved.getValue()));
  }

  private List<CreatedTimeBase> getResumeBases(String partition) {
    return resumeBases.getOrDefault(partition, List.of());
  }

  /** A topic whose configuration the principal may not describe counts as compacted. */
  private boolean fetchCompacted() {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, settings.topic());
    DescribeConfigsOptions options = new DescribeConfigsOptions().timeoutMs(REQUEST_TIMEOUT_MILLIS);
    try {
      Config config =
          awaitResult(admin.describeConfigs(List.of(resource), options).all()).get(resource);
      ConfigEntry policy = config == null ? null : config.get(TopicConfig.CLEANUP_POLICY_CONFIG);
      return policy == null || !TopicConfig.CLEANUP_POLICY_DELETE.equals(policy.value());
    } catch (AuthorizationException | UnsupportedVersionException error) {
      configurationReadable = false;
      return true;
    }
  }

  private Map<TopicPartition, ListOffsetsResultInfo> fetchNewestRecords(TopicDescription topic) {
    try {
      return fetchOffsets(topic, OffsetSpec.maxTimestamp());
    } catch (UnsupportedVersionException error) {
      // Brokers before 3.0 cannot tell. These results have no timestamp, so the watermark decides.
      return fetchOffsets(topic, OffsetSpec.latest());
    }
  }

  private TopicDescription describeTopic() {
    DescribeTopicsOptions options = new DescribeTopicsOptions().timeoutMs(REQUEST_TIMEOUT_MILLIS);
    return Objects.requireNonNull(
        awaitResult(admin.describeTopics(List.of(settings.topic()), options).allTopicNames())
            .get(settings.topic()));
  }

  private Map<TopicPartition, LogRange> fetchLogRanges(TopicDescription topic) {
    Map<TopicPartition, ListOffsetsResultInfo> startOffsets =
        fetchOffsets(topic, OffsetSpec.earliest());
    Map<TopicPartition, LogRange> ranges = new HashMap<>();
    fetchOffsets(topic, OffsetSpec.latest())
        .forEach(
            (partition, end) -> {
              long endOffset = end.offset();
              long startOffset = Objects.requireNonNull(startOffsets.get(partition)).offset();
              ranges.put(partition, new LogRange(startOffset, endOffset));
              PartitionCursor cursor = cursors.get(partition);
              if (cursor != null && cursor.getNextOffset() > endOffset) {
                positionsValid = false;
              }
            });
    return ranges;
  }

  private Map<TopicPartition, ListOffsetsResultInfo> fetchOffsets(
      TopicDescription topic, OffsetSpec offset) {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    topic
        .partitions()
        .forEach(info -> request.put(new TopicPartition(topic.name(), info.partition()), offset));
    ListOffsetsOptions options = new ListOffsetsOptions().timeoutMs(REQUEST_TIMEOUT_MILLIS);
    return awaitResult(admin.listOffsets(request, options).all());
  }

  private PartitionCursor getCursor(TopicPartition partition) {
    return Objects.requireNonNull(cursors.get(partition));
  }

  private KafkaConsumer<byte[], byte[]> createConsumer() {
    return new KafkaConsumer<>(
        settings.createConsumerProperties(),
        new ByteArrayDeserializer(),
        new ByteArrayDeserializer());
  }

  private void closeConsumer() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }

  private static <T> T awaitResult(KafkaFuture<T> future) {
    try {
      return future.toCompletionStage().toCompletableFuture().join();
    } catch (CompletionException error) {
      throw error.getCause() instanceof KafkaException cause ? cause : error;
    }
  }
}
