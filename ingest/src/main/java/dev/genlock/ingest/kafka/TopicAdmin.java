package dev.genlock.ingest.kafka;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.jspecify.annotations.Nullable;

/** Asks the brokers for the partitions, offsets and configuration of one topic. */
final class TopicAdmin implements AutoCloseable {
  private static final int REQUEST_TIMEOUT_MILLIS = 5000;

  /** Kafka's default for {@code delete.retention.ms}. */
  private static final Duration DEFAULT_DELETE_RETENTION = Duration.ofDays(1);

  /**
   * {@code endOffset} is the high watermark, so records behind an open transaction count as lag.
   */
  record LogRange(long startOffset, long endOffset, int leaderEpoch) {}

  private final String topicName;
  private final Admin admin;
  private boolean configurationReadable = true;

  TopicAdmin(IngestSettings settings, Map<String, String> overrides) {
    topicName = settings.topic();
    Map<String, Object> properties = new HashMap<>(settings.kafkaProperties());
    properties.putAll(overrides);
    admin = Admin.create(properties);
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  /**
   * Returns how long compaction keeps a delete, or null if the topic is not compacted. A topic
   * whose configuration the principal may not describe counts as compacted.
   */
  @Nullable Duration fetchDeleteRetention() {
    Config config = configurationReadable ? fetchConfiguration() : null;
    if (config == null) {
      return DEFAULT_DELETE_RETENTION;
    }
    ConfigEntry policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG);
    if (policy != null && TopicConfig.CLEANUP_POLICY_DELETE.equals(policy.value())) {
      return null;
    }
    ConfigEntry retention = config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG);
    return retention == null || retention.value() == null
        ? DEFAULT_DELETE_RETENTION
        : Duration.ofMillis(Long.parseLong(retention.value()));
  }

  LogRetention fetchLogRetention() {
    return LogRetention.fromConfig(configurationReadable ? fetchConfiguration() : null);
  }

  private @Nullable Config fetchConfiguration() {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topicName);
    DescribeConfigsOptions options = new DescribeConfigsOptions().timeoutMs(REQUEST_TIMEOUT_MILLIS);
    try {
      return awaitResult(admin.describeConfigs(List.of(resource), options).all()).get(resource);
    } catch (AuthorizationException | UnsupportedVersionException error) {
      configurationReadable = false;
      return null;
    }
  }

  /**
   * Returns each partition's first record at or after {@code time}, or offset -1 if it has none.
   */
  Map<TopicPartition, ListOffsetsResultInfo> fetchFirstRecords(
      TopicDescription topic, Instant time) {
    return fetchOffsets(topic, OffsetSpec.forTimestamp(Math.max(0, time.toEpochMilli())));
  }

  Map<TopicPartition, ListOffsetsResultInfo> fetchNewestRecords(TopicDescription topic) {
    try {
      return fetchOffsets(topic, OffsetSpec.maxTimestamp());
    } catch (UnsupportedVersionException error) {
      // Brokers before 3.0 cannot tell. These results have no timestamp, so the watermark decides.
      return fetchOffsets(topic, OffsetSpec.latest());
    }
  }

  /** Returns {@code min.insync.replicas}, or the greatest int if it is unknown. */
  int fetchMinInSyncCount() {
    Config config = configurationReadable ? fetchConfiguration() : null;
    ConfigEntry entry = config == null ? null : config.get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);
    return entry == null || entry.value() == null
        ? Integer.MAX_VALUE
        : Integer.parseInt(entry.value());
  }

  TopicDescription describeTopic() {
    DescribeTopicsOptions options = new DescribeTopicsOptions().timeoutMs(REQUEST_TIMEOUT_MILLIS);
    return Objects.requireNonNull(
        awaitResult(admin.describeTopics(List.of(topicName), options).allTopicNames())
            .get(topicName));
  }

  Map<TopicPartition, LogRange> fetchLogRanges(TopicDescription topic) {
    Map<TopicPartition, ListOffsetsResultInfo> startOffsets =
        fetchOffsets(topic, OffsetSpec.earliest());
    Map<TopicPartition, LogRange> ranges = new HashMap<>();
    fetchOffsets(topic, OffsetSpec.latest())
        .forEach(
            (partition, end) -> {
              long endOffset = end.offset();
              long startOffset = Objects.requireNonNull(startOffsets.get(partition)).offset();
              ranges.put(
                  partition,
                  new LogRange(
                      Math.min(startOffset, endOffset),
                      endOffset,
                      end.leaderEpoch().orElse(PartitionCursor.UNKNOWN_EPOCH)));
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

  private static <T> T awaitResult(KafkaFuture<T> future) {
    try {
      return future.toCompletionStage().toCompletableFuture().join();
    } catch (CompletionException error) {
      throw error.getCause() instanceof KafkaException cause ? cause : error;
    }
  }
}
