package dev.genlock.ingest.kafka;

import dev.genlock.ingest.kafka.RecordSource.LogRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.apache.kafka.common.requests.DescribeQuorumResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.jspecify.annotations.Nullable;

/**
 * Checks that end offsets came from current leaders. A leader that is cut off from its cluster goes
 * on answering, but a clean election picks one of its in-sync replicas or, below {@code
 * min.insync.replicas}, a former one, which then knows the later epoch. An unclean election can
 * pick any replica, so a leader with a replica out of sync must also reach the controller. Kafka's
 * public clients cannot choose the broker of a request. Not thread-safe.
 */
final class LeaderVerifier implements AutoCloseable {
  private static final long REPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int REQUEST_TIMEOUT_MILLIS = 5000;
  private static final int POLL_TIMEOUT_MILLIS = 10;

  /**
   * The outcome of one check.
   *
   * @param currentBrokers the brokers of a reply with a later leader epoch, or none
   * @param silentReplicas the electable replicas that did not answer, and the leaders that could
   *     not reach the controller
   */
  record Result(List<Node> currentBrokers, Set<Node> silentReplicas) {}

  private final IngestSettings settings;
  private final Metrics metrics = new Metrics();
  private @Nullable NetworkClient network;

  LeaderVerifier(IngestSettings settings) {
    this.settings = settings;
  }

  /** Must be called after {@code ranges} were fetched. */
  Result verifyLeaders(TopicDescription topic, List<LogRange> ranges, int minInSyncCount) {
    Set<Node> replicas = new HashSet<>();
    Set<Node> leaders = new HashSet<>();
    for (TopicPartitionInfo partition : topic.partitions()) {
      if (partition.isr().size() < minInSyncCount) {
        replicas.addAll(partition.replicas());
      } else {
        replicas.addAll(partition.isr());
        if (partition.isr().size() < partition.replicas().size() && partition.leader() != null) {
          leaders.add(partition.leader());
        }
      }
    }
    // A broker forwards this request to the controller.
    sendRequests(
            leaders,
            new DescribeQuorumRequest.Builder(
                DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION)))
        .forEach(
            (leader, response) -> {
              if (isFromController(response)) {
                leaders.remove(leader);
              }
            });
    Map<Node, MetadataResponse> replies = new HashMap<>();
    sendRequests(replicas, new MetadataRequest.Builder(List.of(settings.topic()), false))
        .forEach(
            (broker, response) -> {
              if (response.responseBody() instanceof MetadataResponse reply) {
                replies.put(broker, reply);
              }
            });
    replicas.removeAll(replies.keySet());
    replicas.addAll(leaders);
    for (MetadataResponse reply : replies.values()) {
      if (reply.topicMetadata().stream()
          .filter(metadata -> metadata.topicId().equals(topic.topicId()))
          .flatMap(metadata -> metadata.partitionMetadata().stream())
          .filter(partition -> partition.partition() < ranges.size())
          .anyMatch(partition -> hasLaterEpoch(partition, ranges.get(partition.partition())))) {
        return new Result(List.copyOf(reply.brokers()), replicas);
      }
    }
    return new Result(List.of(), replicas);
  }

  @Override
  public void close() {
    if (network != null) {
      network.close();
    }
    metrics.close();
  }

  private static boolean hasLaterEpoch(
      MetadataResponse.PartitionMetadata partition, LogRange range) {
    return range.leaderEpoch() != RecordSource.UNKNOWN_EPOCH
        && partition.leaderEpoch.orElse(RecordSource.UNKNOWN_EPOCH) > range.leaderEpoch();
  }

  /** The controller also decides the authorization. A broker under ZooKeeper cannot be asked. */
  private static boolean isFromController(ClientResponse response) {
    return response.versionMismatch() != null
        || (response.responseBody() instanceof DescribeQuorumResponse reply
            && Set.of(Errors.NONE, Errors.CLUSTER_AUTHORIZATION_FAILED)
                .containsAll(reply.errorCounts().keySet()));
  }

  private Map<Node, ClientResponse> sendRequests(
      Set<Node> brokers, AbstractRequest.Builder<?> request) {
    NetworkClient client = getNetworkClient();
    Map<Node, ClientResponse> replies = new HashMap<>();
    Set<Node> pending = new HashSet<>(brokers);
    pending.removeIf(Node::isEmpty);
    Set<Node> unsent = new HashSet<>(pending);
    long deadlineNanos = System.nanoTime() + REPLY_TIMEOUT_NANOS;
    while (!pending.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      long nowMillis = Time.SYSTEM.milliseconds();
      for (Node broker : List.copyOf(unsent)) {
        if (client.ready(broker, nowMillis)) {
          unsent.remove(broker);
          client.send(
              client.newClientRequest(
                  broker.idString(),
                  request,
                  nowMillis,
                  true,
                  REQUEST_TIMEOUT_MILLIS,
                  (ClientResponse response) -> {
                    pending.remove(broker);
                    replies.put(broker, response);
                  }),
              nowMillis);
        } else if (client.connectionFailed(broker)) {
          unsent.remove(broker);
          pending.remove(broker);
        }
      }
      client.poll(POLL_TIMEOUT_MILLIS, nowMillis);
    }
    return Map.copyOf(replies);
  }

  private NetworkClient getNetworkClient() {
    if (network == null) {
      AdminClientConfig config = new AdminClientConfig(settings.kafkaProperties());
      network =
          ClientUtils.createNetworkClient(
              config,
              config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
              config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
              metrics,
              "leader-verifier",
              new LogContext(),
              new ApiVersions(),
              Time.SYSTEM,
              1,
              REQUEST_TIMEOUT_MILLIS,
              null,
              new ManualMetadataUpdater(),
              new DefaultHostResolver(),
              null,
              null);
    }
    return network;
  }
}
