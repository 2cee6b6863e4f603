package dev.genlock.client;

import static dev.genlock.core.image.ClusterVersion.INITIAL;
import static dev.genlock.core.image.ClusterVersion.RELEASE_0_3;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.CreatedTimeReply;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests that nodes of release 0.2.0 cannot decode are sent only at cluster version 3. */
class ClusterVersionTest extends ClientFixture {
  private static final List<Map<String, Object>> ROWS =
      List.of(Map.of("restaurant_id", 7L, "event_time", Instant.EPOCH, "amount", 1.0));

  @ParameterizedTest
  @ValueSource(ints = {INITIAL, RELEASE_0_3})
  void connectionNamesTheExpectedCluster(int version) {
    cluster.clusterVersion = version;
    FeatureReader reader = openReader();
    findMetadataNode().kill();

    readVector(reader);

    assertThat(
            cluster.nodes.values().stream()
                .flatMap(node -> node.connections.stream())
                .anyMatch(connection -> connection.expectedClusterId != null))
        .isEqualTo(version == RELEASE_0_3);
  }

  @ParameterizedTest
  @ValueSource(ints = {INITIAL, RELEASE_0_3})
  void refusalOfANamedGenerationRenewsALease(int version) {
    cluster.clusterVersion = version;

    var read = openReader().select(List.of("prep@2:minutes")).getVectorAsync(KEYS);
    loop.runForMillis(1000);

    assertThat(read).isCompletedExceptionally();
    assertThat(hasSent(ClientRequest.RenewLease.class)).isEqualTo(version == RELEASE_0_3);
  }

  @ParameterizedTest
  @ValueSource(ints = {INITIAL, RELEASE_0_3})
  void lossOfAPrimaryRenewsALease(int version) {
    cluster.clusterVersion = version;
    SourceWriter writer = awaitResult(connect().openWriterAsync("orders", 1, null));
    cluster.script =
        body ->
            body instanceof ClientRequest.Write
                ? new ClientReply.Failure(ErrorCode.NOT_PRIMARY, "stopping", 0)
                : null;

    var write = writer.writeAsync(ROWS);
    loop.runForMillis(100);

    assertThat(write).isNotDone();
    assertThat(hasSent(ClientRequest.RenewLease.class)).isEqualTo(version == RELEASE_0_3);
  }

  @ParameterizedTest
  @ValueSource(ints = {INITIAL, RELEASE_0_3})
  void keyedWriteIsRecordedByTheRegistry(int version) {
    cluster.clusterVersion = version;
    SourceWriter writer = awaitResult(connect().openWriterAsync("orders", 1, null));
    byte[] reply = AdminCodec.encodeReply(new CreatedTimeReply(loop.getTrueTimeMicros(), 0));
    cluster.script =
        body -> body instanceof ClientRequest.Admin ? new ClientReply.Admin(reply) : null;
    loop.afterExternalSubmit = () -> loop.runForMillis(100);

    writer.write(ROWS, AdminOptions.DEFAULT.withIdempotencyKey("key"));

    assertThat(hasSent(ClientRequest.Admin.class)).isEqualTo(version == RELEASE_0_3);
  }

  private boolean hasSent(Class<? extends ClientRequest.Body> type) {
    return !cluster.listRequests(type).isEmpty();
  }
}
