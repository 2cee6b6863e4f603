package dev.genlock.ingest.kafka;

import dev.genlock.ingest.kafka.RecordSource.LogRange;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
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

  /** Returns the offset of each partition's first record at or after {@code time}, or -1. */
  List<Long> fetchOffsetsAt(TopicDescription topic, Instant time) {
    return fetchOffsets(topic, OffsetSpec.forTimestamp(Math.max(0, time.toEpochMilli()))).stream()
        .map(ListOffsetsResultInfo::offset)
        .toList();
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

  /** Returns the range of each partition, by number. */
  List<LogRange> fetchLogRanges(TopicDescription topic) {
    List<ListOffsetsResultInfo> starts = fetchOffsets(topic, OffsetSpec.earliest());
    List<LogRange> ranges = new ArrayList<>();
    for (ListOffsetsResultInfo end : fetchOffsets(topic, OffsetSpec.latest())) {
      ranges.add(
          new LogRange(
              Math.min(starts.get(ranges.size()).offset(), end.offset()),
              end.offset(),
              end.leaderEpoch().orElse(RecordSource.UNKNOWN_EPOCH)));
    }
    return ranges;
  }

  static List<TopicPartition> listPartitions(TopicDescription topic) {
    return IntStream.range(0, topic.partitions().size())
        .mapToObj(number -> new TopicPartition(topic.name(), number))
        .toList();
  }

  private List<ListOffsetsResultInfo> fetchOffsets(TopicDescription topic, OffsetSpec offset) {
    List<TopicPartition> partitions = listPartitions(topic);
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    partitions.forEach(partition -> request.put(partition, offset));
    ListOffsetsOptions options = new ListOffsetsOptions().timeoutMs(REQUEST_TIMEOUT_MILLIS);
    Map<TopicPartition, ListOffsetsResultInfo> results =
        awaitResult(admin.listOffsets(request, options).all());
    return partitions.stream()
        .map(partition -> Objects.requireNonNull(results.get(partition)))
        .toList();
  }

  private static <T> T awaitResult(KafkaFuture<T> future) {
    try {
      return future.toCompletionStage().toCompletableFuture().join();
    } catch (CompletionException error) {
      throw error.getCause() instanceof KafkaException cause ? cause : error;
    }
  }
}
