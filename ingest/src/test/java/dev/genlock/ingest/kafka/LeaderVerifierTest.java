package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.ingest.kafka.RecordSource.LogRange;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderVerifierTest {
  private static final Uuid TOPIC_ID = new Uuid(1, 2);
  private static final int CURRENT_EPOCH = 4;

  @ParameterizedTest
  @ValueSource(ints = {CURRENT_EPOCH - 1, CURRENT_EPOCH, CURRENT_EPOCH + 1})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void replicaWithALaterEpochExposesADeposedLeader(int sampleEpoch) throws IOException {
    assertVerification(sampleEpoch, true);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void eligibleReplicaOutsideTheInSyncSetExposesADeposedLeader() throws IOException {
    assertVerification(CURRENT_EPOCH - 1, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void outOfSyncReplicaMustAnswerOnlyBelowTheMinimum(int minInSyncCount) {
    Node leader = new Node(1, "", -1);
    List<Node> replicas = List.of(leader, new Node(2, "", -1));
    TopicDescription topic =
        new TopicDescription(
            "stats", false, List.of(new TopicPartitionInfo(0, leader, replicas, List.of(leader))));

    try (LeaderVerifier verifier =
        new LeaderVerifier(new IngestFixture(0).createSettings("kafka"))) {
      assertThat(verifier.verifyLeaders(topic, List.of(), minInSyncCount).silentReplicas())
          .containsExactlyInAnyOrderElementsOf(replicas.subList(0, minInSyncCount));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "CLUSTER_AUTHORIZATION_FAILED", "REQUEST_TIMED_OUT"})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void leaderWithAReplicaOutOfSyncMustReachTheController(Errors quorumError) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        LeaderVerifier verifier =
            new LeaderVerifier(new IngestFixture(0).createSettings("kafka"))) {
      Node leader = new Node(1, server.getInetAddress().getHostAddress(), server.getLocalPort());
      Thread.ofPlatform()
          .daemon()
          .start(new FutureTask<>(() -> serveRequests(server, leader, quorumError)));
      List<Node> replicas = List.of(leader, new Node(2, "", -1));
      TopicDescription inSync =
          new TopicDescription(
              "stats",
              false,
              List.of(new TopicPartitionInfo(0, leader, List.of(leader), List.of(leader))));
      TopicDescription outOfSync =
          new TopicDescription(
              "stats",
              false,
              List.of(new TopicPartitionInfo(0, leader, replicas, List.of(leader))));
      while (!verifier.verifyLeaders(inSync, List.of(), 1).silentReplicas().isEmpty()) {}

      if (quorumError == Errors.REQUEST_TIMED_OUT) {
        assertThat(verifier.verifyLeaders(outOfSync, List.of(), 1).silentReplicas())
            .containsExactly(leader);
      } else {
        // The test times out unless the leader is confirmed.
        while (!verifier.verifyLeaders(outOfSync, List.of(), 1).silentReplicas().isEmpty()) {}
      }
    }
  }

  private static void assertVerification(int sampleEpoch, boolean isInSync) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        LeaderVerifier verifier =
            new LeaderVerifier(new IngestFixture(0).createSettings("kafka"))) {
      Node replica = new Node(1, server.getInetAddress().getHostAddress(), server.getLocalPort());
      Node offlineReplica = new Node(2, "", -1);
      Thread.ofPlatform()
          .daemon()
          .start(new FutureTask<>(() -> serveRequests(server, replica, Errors.NONE)));
      List<Node> replicas = List.of(replica, offlineReplica);
      TopicDescription topic =
          new TopicDescription(
              "stats",
              false,
              List.of(
                  new TopicPartitionInfo(
                      0, offlineReplica, replicas, isInSync ? replicas : List.of(offlineReplica))),
              null,
              TOPIC_ID);
      List<LogRange> ranges = List.of(new LogRange(0, 10, sampleEpoch));

      LeaderVerifier.Result result;
      do {
        result = verifier.verifyLeaders(topic, ranges, 2);
      } while (result.silentReplicas().contains(replica));

      assertThat(result.silentReplicas()).containsExactly(offlineReplica);
      assertThat(result.currentBrokers())
          .isEqualTo(sampleEpoch < CURRENT_EPOCH ? List.of(replica) : List.of());
    }
  }

  /** Throws when the connection is closed. */
  private static Void serveRequests(ServerSocket server, Node broker, Errors quorumError)
      throws IOException {
    try (Socket socket = server.accept()) {
      DataInputStream input = new DataInputStream(socket.getInputStream());
      while (true) {
        RequestHeader request =
            RequestHeader.parse(ByteBuffer.wrap(input.readNBytes(input.readInt())));
        ResponseHeader header = request.toResponseHeader();
        ByteBuffer reply =
            RequestUtils.serialize(
                header.data(),
                header.headerVersion(),
                createReply(request.apiKey(), broker, quorumError),
                request.apiVersion());
        socket
            .getOutputStream()
            .write(
                ByteBuffer.allocate(Integer.BYTES + reply.remaining())
                    .putInt(reply.remaining())
                    .put(reply)
                    .array());
      }
    }
  }

  private static ApiMessage createReply(ApiKeys apiKey, Node broker, Errors quorumError) {
    if (apiKey == ApiKeys.API_VERSIONS) {
      ApiVersionsResponseData versions = new ApiVersionsResponseData();
      versions.apiKeys().add(ApiVersionsResponse.toApiVersion(ApiKeys.METADATA));
      versions.apiKeys().add(ApiVersionsResponse.toApiVersion(ApiKeys.DESCRIBE_QUORUM));
      return versions;
    } else if (apiKey == ApiKeys.DESCRIBE_QUORUM) {
      return new DescribeQuorumResponseData().setErrorCode(quorumError.code());
    }
    MetadataResponseData metadata = new MetadataResponseData();
    metadata
        .brokers()
        .add(
            new MetadataResponseData.MetadataResponseBroker()
                .setNodeId(broker.id())
                .setHost(broker.host())
                .setPort(broker.port()));
    metadata
        .topics()
        .add(
            new MetadataResponseData.MetadataResponseTopic()
                .setName("stats")
                .setTopicId(TOPIC_ID)
                .setPartitions(
                    List.of(
                        new MetadataResponseData.MetadataResponsePartition()
                            .setLeaderId(broker.id())
                            .setLeaderEpoch(CURRENT_EPOCH))));
    return metadata;
  }
}
