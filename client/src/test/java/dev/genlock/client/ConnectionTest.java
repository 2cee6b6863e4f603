package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.image.Address;
import dev.genlock.core.image.Keyspace;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminRequest;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConnectionTest extends ClientFixture {
  private long countConnections() {
    return cluster.nodes.values().stream().mapToLong(node -> node.connections.size()).sum();
  }

  @Test
  void opensConnectionsOnDemandAndClosesIdleOnes() {
    FeatureReader reader = openReader();
    assertThat(countConnections()).isEqualTo(1);
    for (int i = 0; i < 200; i++) {
      var unused = reader.select(List.of("prep:*")).getVectorAsync(KEYS);
    }
    loop.runForMillis(1);
    assertThat(countConnections()).isBetween(3L, 4L);

    loop.runForMillis(61_000);

    assertThat(countConnections()).isEqualTo(1);
    assertThat(readVector(reader).getEpoch()).isEqualTo(cluster.epoch);
  }

  @Test
  void movesItsSubscriptionAndRoutesAwayFromASilentHome() {
    FeatureReader reader = openReader();
    FakeNode firstHome = findMetadataNode();
    firstHome.silent = true;
    cluster.admit("eta", manifest, "prep@2", "zone@1");
    cluster.publish();

    loop.runForMillis(2000);

    assertThat(firstHome.isMetadataNode()).isFalse();
    assertThat(readVector(reader).getGeneration(0)).isEqualTo(2);
  }

  @Test
  void subscribesAgainAfterALostUpdate() {
    FeatureReader reader = openReader();
    findMetadataNode().dropUpdates = true;
    cluster.admit("eta", manifest, "prep@2", "zone@1");
    cluster.publish();

    loop.runForMillis(600);

    assertThat(readVector(reader).getGeneration(0)).isEqualTo(2);
    assertThat(cluster.listRequests(ClientRequest.Subscribe.class)).hasSize(2);
  }

  @Test
  void refusesToUseAnotherClusterAtTheSameAddresses() {
    FeatureReader reader = openReader();
    cluster.clusterId = "second";
    findMetadataNode().kill();
    loop.runForMillis(100);

    assertThat(awaitFailure(reader.getVectorAsync(KEYS), ErrorCode.CONFLICT))
        .hasMessageContainingAll("cluster second", "cluster first");
    awaitFailure(client.openWriterAsync("orders", 1, null), ErrorCode.CONFLICT);
  }

  @Test
  void recoversAfterEveryNodeWasDown() {
    FeatureReader reader = openReader();
    cluster.nodes.values().forEach(FakeNode::kill);
    awaitFailure(reader.getVectorAsync(KEYS), ErrorCode.UNAVAILABLE);
    assertThat(client.isConnected()).isFalse();

    cluster.nodes.values().forEach(node -> node.dead = false);
    awaitResult(client.whenConnected());

    assertThat(readVector(reader).getDouble(0)).isEqualTo(1);
  }

  @Test
  void failsUnfinishedCallsWhenClosed() {
    FeatureReader reader = openReader();
    cluster.nodes.values().forEach(node -> node.silent = true);
    CompletableFuture<?> read = reader.getVectorAsync(KEYS);
    CompletableFuture<?> change = client.callAdminAsync(new AdminRequest.CollectGarbage());
    loop.runForMillis(1);

    client.close();

    awaitFailure(read, ErrorCode.UNAVAILABLE);
    awaitFailure(change, ErrorCode.OUTCOME_UNKNOWN);
    awaitFailure(reader.getVectorAsync(KEYS), ErrorCode.UNAVAILABLE);
    loop.runForMillis(5000);
    assertThat(countConnections()).isZero();
  }

  @Test
  void refusesToBlockItsOwnLoop() {
    FeatureReader reader = openReader();

    CompletableFuture<?> nested = reader.getVectorAsync(KEYS).thenRun(() -> reader.getVector(KEYS));

    assertThatThrownBy(() -> awaitResult(nested)).hasMessageContaining("use the Async form");
  }

  @Test
  void namesTheAddressThatRefusedTheConnection() throws IOException {
    Address address;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", socket.getLocalPort());
    }
    ClientOptions options = ClientOptions.DEFAULT.withRequestTimeout(Duration.ofSeconds(2));

    assertThatThrownBy(() -> GenlockClient.connect(List.of(address), options))
        .hasMessageContainingAll("cannot connect within 2s", address.toString());
  }

  @Test
  void repeatsAChangeUnderOneIdempotencyKey() {
    Iterator<ClientReply.Body> replies =
        List.<ClientReply.Body>of(
                new ClientReply.Failure(ErrorCode.OUTCOME_UNKNOWN, "no answer", 0),
                new ClientReply.Admin(AdminCodec.encodeFailure(ErrorCode.NOT_LEADER, "deposed")),
                new ClientReply.Admin(AdminCodec.encodeReply(new EpochReply(11))))
            .iterator();
    cluster.script = body -> body instanceof ClientRequest.Admin ? replies.next() : null;

    EpochReply reply =
        awaitResult(connect().callAdminAsync(new AdminRequest.StopView("prep", 1, false)));

    assertThat(reply.epoch()).isEqualTo(11);
    List<String> keys =
        cluster.listRequests(ClientRequest.Admin.class).stream()
            .map(admin -> AdminCodec.decodeRequest(admin.request()).options().idempotencyKey())
            .toList();
    assertThat(keys).hasSize(3).doesNotContainNull().containsOnly(keys.get(0));
  }

  @Test
  void restartsTheScanOfAShardWhosePrimaryChanged() {
    ClientRequest.ScanCursor cursor = new ClientRequest.ScanCursor(1, 5);
    Iterator<ClientReply.Body> replies =
        List.<ClientReply.Body>of(
                new ClientReply.ScanPage(new byte[] {1}, cursor),
                new ClientReply.Failure(ErrorCode.CONFLICT, "new term", 0),
                new ClientReply.ScanPage(new byte[] {1, 2}, null),
                new ClientReply.Failure(ErrorCode.NOT_PRIMARY, "not yet", 0),
                new ClientReply.ScanPage(new byte[] {3}, null))
            .iterator();
    cluster.script = body -> body instanceof ClientRequest.Scan ? replies.next() : null;
    ByteBuffer received = ByteBuffer.allocate(4);

    awaitResult(connect().scanAsync(FakeCluster.INT64_KEYSPACE, 9, received::put));

    assertThat(received.array()).containsExactly(1, 1, 2, 3);
    assertThat(cluster.listRequests(ClientRequest.Scan.class))
        .containsExactly(
            new ClientRequest.Scan(1, 9, null),
            new ClientRequest.Scan(1, 9, cursor),
            new ClientRequest.Scan(1, 9, null),
            new ClientRequest.Scan(2, 9, null),
            new ClientRequest.Scan(2, 9, null));
  }

  @Test
  void scanWhoseRetryCrossesAReshardReadsEveryNewShard() {
    cluster.script =
        body ->
            body instanceof ClientRequest.Scan
                ? new ClientReply.Failure(ErrorCode.NOT_PRIMARY, "not yet", 0)
                : null;
    List<Integer> scannedShardIds = new ArrayList<>();
    CompletableFuture<Void> scan =
        connect()
            .scanAsync(
                FakeCluster.INT64_KEYSPACE,
                9,
                block -> {
                  for (byte shardId : block) {
                    scannedShardIds.add((int) shardId);
                  }
                });
    loop.runForMillis(1);

    cluster.setReaders(4, "a");
    cluster.setReaders(5, "a");
    cluster.keyspaces.put(
        FakeCluster.INT64_KEYSPACE,
        new Keyspace(FakeCluster.INT64_KEYSPACE, List.of(), List.of(4, 5)));
    cluster.publish();
    cluster.script =
        body ->
            body instanceof ClientRequest.Scan request
                ? new ClientReply.ScanPage(new byte[] {(byte) request.shardId()}, null)
                : null;
    awaitResult(scan);

    assertThat(scannedShardIds).contains(4, 5);
  }

  @Test
  void nodeOfAnotherClusterAnswersNoRead() {
    FeatureReader reader = openReader();
    FakeNode metadataNode = findMetadataNode();
    metadataNode.readRefusal = ErrorCode.LEASE_EXPIRED;
    for (FakeNode node : cluster.nodes.values()) {
      if (node != metadataNode) {
        node.kill();
        node.dead = false;
        node.foreignClusterId = "second";
      }
    }
    CompletableFuture<?> read = reader.getVectorAsync(KEYS);
    loop.runForMillis(10_000);
    assertThat(read).isCompletedExceptionally();

    cluster.nodes.values().forEach(node -> node.foreignClusterId = null);
    assertThat(readVector(reader).getDouble(0)).isEqualTo(1);
  }
}
