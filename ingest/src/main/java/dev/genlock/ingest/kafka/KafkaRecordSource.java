package dev.genlock.ingest.kafka;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedLeaderEpochException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns the Kafka clients of one topic. Not thread-safe. */
final class KafkaRecordSource implements RecordSource, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaRecordSource.class);
  private static final Duration FIRST_RECORDS_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration FIRST_RECORDS_POLL_TIMEOUT = Duration.ofMillis(100);

  private final IngestSettings settings;
  private final LeaderVerifier leaderVerifier;
  private final Set<Integer> positionedPartitions = new HashSet<>();
  private Map<String, String> propertyOverrides = Map.of();
  private TopicAdmin admin;
  private KafkaConsumer<byte[], byte[]> consumer;
  private @Nullable String topicId;
  private int assignedPartitionCount;

  /** Throws {@link KafkaException} for invalid properties. It does not wait for the broker. */
  KafkaRecordSource(IngestSettings settings) {
    this.settings = settings;
    leaderVerifier = new LeaderVerifier(settings);
    consumer = createConsumer();
    try {
      admin = new TopicAdmin(settings, propertyOverrides);
    } catch (KafkaException error) {
      closeConsumer();
      throw error;
    }
  }

  @Override
  public Topic fetchTopic() {
    TopicDescription topic = describeTopic();
    List<LogRange> ranges = admin.fetchLogRanges(topic);
    boolean isConfirmed = verifyLeaders(topic, ranges);
    Duration deleteRetention = admin.fetchDeleteRetention();
    String id = topic.name() + "/" + topic.topicId();
    if (topicId != null && !topicId.equals(id)) {
      recreateClients(propertyOverrides);
    }
    topicId = id;
    if (ranges.size() > assignedPartitionCount) {
      consumer.assign(TopicAdmin.listPartitions(topic));
      assignedPartitionCount = ranges.size();
    }
    return new Topic(id, ranges, deleteRetention, isConfirmed);
  }

  @Override
  public List<Long> fetchOffsetsAt(Instant time) {
    return admin.fetchOffsetsAt(describeTopic(), time);
  }

  @Override
  public List<Long> fetchFirstTimestamps() {
    // A lookup of offsets by timestamp would also find aborted records.
    List<TopicPartition> partitions = TopicAdmin.listPartitions(describeTopic());
    Map<TopicPartition, Long> timestamps = new HashMap<>();
    long deadlineNanos = System.nanoTime() + FIRST_RECORDS_TIMEOUT.toNanos();
    KafkaConsumer<byte[], byte[]> reader = createConsumer();
    try {
      reader.assign(partitions);
      reader.seekToBeginning(partitions);
      while (reader.paused().size() < partitions.size() && deadlineNanos - System.nanoTime() > 0) {
        ConsumerRecords<byte[], byte[]> records = reader.poll(FIRST_RECORDS_POLL_TIMEOUT);
        for (TopicPartition partition : records.partitions()) {
          timestamps.putIfAbsent(partition, records.records(partition).getFirst().timestamp());
        }
        reader.pause(
            partitions.stream()
                .filter(
                    partition ->
                        timestamps.containsKey(partition)
                            || reader.currentLag(partition).orElse(1) <= 0)
                .toList());
      }
    } catch (KafkaException error) {
      LOG.warn(
          "Cannot read the first records of topic {}: {}", settings.topic(), error.getMessage());
    } finally {
      reader.close(CloseOptions.timeout(Duration.ZERO));
    }
    return partitions.stream().map(partition -> timestamps.getOrDefault(partition, -1L)).toList();
  }

  @Override
  public boolean isPositioned(int partition) {
    return positionedPartitions.contains(partition);
  }

  @Override
  public void seek(int partition, long offset) {
    consumer.seek(new TopicPartition(settings.topic(), partition), offset);
    positionedPartitions.add(partition);
  }

  @Override
  public ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout) {
    return consumer.poll(timeout);
  }

  @Override
  public void close() {
    closeConsumer();
    admin.close();
    leaderVerifier.close();
  }

  private TopicDescription describeTopic() {
    try {
      return admin.describeTopic();
    } catch (TimeoutException error) {
      if (!propertyOverrides.isEmpty()) {
        // The brokers may have other addresses by now, which only the configured servers know.
        recreateClients(Map.of());
      }
      throw error;
    }
  }

  /** Returns whether every electable replica confirmed the leaders that gave {@code ranges}. */
  private boolean verifyLeaders(TopicDescription topic, List<LogRange> ranges) {
    LeaderVerifier.Result result =
        leaderVerifier.verifyLeaders(topic, ranges, admin.fetchMinInSyncCount());
    if (!result.currentBrokers().isEmpty()) {
      String servers =
          result.currentBrokers().stream()
              .map(broker -> Utils.formatAddress(broker.host(), broker.port()))
              .collect(Collectors.joining(","));
      recreateClients(Map.of("bootstrap.servers", servers));
      throw new FencedLeaderEpochException("a deposed leader answered; connecting to " + servers);
    }
    if (!result.silentReplicas().isEmpty()) {
      LOG.warn(
          "The watermark waits for the brokers {}, which are silent or cannot reach the controller",
          result.silentReplicas());
    }
    return result.silentReplicas().isEmpty();
  }

  /** Discards the clients' metadata and the consumer's positions. */
  private void recreateClients(Map<String, String> overrides) {
    propertyOverrides = overrides;
    positionedPartitions.clear();
    assignedPartitionCount = 0;
    closeConsumer();
    consumer = createConsumer();
    admin.close();
    admin = new TopicAdmin(settings, overrides);
  }

  private KafkaConsumer<byte[], byte[]> createConsumer() {
    Map<String, Object> properties = settings.createConsumerProperties();
    properties.putAll(propertyOverrides);
    return new KafkaConsumer<>(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  private void closeConsumer() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
