package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.ClusterVersion;
import dev.genlock.protocol.admin.AdminCodec;
import dev.genlock.protocol.admin.AdminOptions;
import dev.genlock.protocol.admin.CreatedTimeReply;
import dev.genlock.protocol.admin.EpochReply;
import dev.genlock.protocol.serving.ClientReply;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FailedCorrectionTest extends ClientFixture {
  private static final long CORRECTION_EPOCH = 10;
  private static final List<Map<String, Object>> ROWS =
      List.of(Map.of("restaurant_id", 7L, "event_time", Instant.EPOCH, "amount", 1.0));

  /** Encoded replies to the next admin requests. Without one, the reply is an epoch. */
  private final Queue<byte[]> adminReplies = new ArrayDeque<>();

  private boolean isRegistryDown;
  private boolean isPrimaryDown;

  @Test
  void repeatOfAFailedPartIsRefusedBeforeTheClusterUpgrade() {
    SourceWriter writer = openWriter(ClusterVersion.RELEASE_0_3 - 1);
    failPart(writer, "failed");

    assertThatThrownBy(() -> writePart(writer, "failed"))
        .hasMessageContaining("new idempotency key");
    assertThat(getNode("a").savedWrites).isEmpty();

    writePart(writer, "saved");
    writePart(writer, "saved");
    assertThat(getNode("a").savedWrites).hasSize(2);
  }

  @Test
  void repeatOfAFailedPartIsSentAfterTheClusterUpgrade() {
    SourceWriter writer = openWriter(ClusterVersion.RELEASE_0_3);
    byte[] reply =
        AdminCodec.encodeReply(new CreatedTimeReply(loop.getTrueTimeMicros(), CORRECTION_EPOCH));
    adminReplies.addAll(List.of(reply, reply));
    failPart(writer, "failed");

    writePart(writer, "failed");

    assertThat(getNode("a").savedWrites).hasSize(1);
  }

  @Test
  @ExpectedToFail("correction-part-repeat-at-other-gateway")
  void repeatOfAFailedPartIsRefusedByAnotherClientBeforeTheClusterUpgrade() {
    failPart(openWriter(ClusterVersion.RELEASE_0_3 - 1), "failed");
    SourceWriter otherWriter = openWriter(ClusterVersion.RELEASE_0_3 - 1);

    assertThatThrownBy(() -> writePart(otherWriter, "failed"))
        .hasMessageContaining("new idempotency key");
  }

  @Test
  @ExpectedToFail("recorded-correction-refused-before-upgrade")
  void firstPartIsSentAfterItsKeyWasRecordedBeforeTheClusterUpgrade() {
    SourceWriter writer = openWriter(ClusterVersion.RELEASE_0_3 - 1);
    AdminOptions options = AdminOptions.DEFAULT.withIdempotencyKey("first");
    byte[] reply = AdminCodec.encodeReply(new EpochReply(cluster.epoch + 1));
    adminReplies.addAll(List.of(reply, reply));
    writer.recordCorrectionKey(ROWS, options, 2, 0);
    cluster.publish();

    writer.overwritePart(ROWS, options, 2, 0);

    assertThat(getNode("a").savedWrites).hasSize(1);
  }

  @Test
  void errorStatesThatTheRepeatOfAnUnrecordedCorrectionIsNew() {
    assertThat(failRecording(openWriter(ClusterVersion.RELEASE_0_3)))
        .contains("a repeat is a new correction");
  }

  @Test
  @ExpectedToFail("unrecorded-correction-repeat-undoes-write")
  void repeatOfAnUnrecordedCorrectionWithItsGeneratedKeyIsRefused() {
    SourceWriter writer = openWriter(ClusterVersion.RELEASE_0_3);
    String message = failRecording(writer);
    String key = message.substring(message.lastIndexOf(' ') + 1);
    cluster.publish();
    adminReplies.add(AdminCodec.encodeReply(new EpochReply(cluster.epoch)));
    adminReplies.add(
        AdminCodec.encodeReply(new CreatedTimeReply(loop.getTrueTimeMicros(), cluster.epoch)));

    assertThatThrownBy(() -> writer.overwrite(ROWS, AdminOptions.DEFAULT.withIdempotencyKey(key)))
        .hasMessageContaining("new idempotency key");
  }

  private SourceWriter openWriter(int clusterVersion) {
    cluster.clusterVersion = clusterVersion;
    cluster.script = body -> null;
    SourceWriter writer = awaitResult(connect().openWriterAsync("orders", 1, null));
    cluster.script = this::createReply;
    loop.afterExternalSubmit = () -> loop.runForMillis(60_000);
    return writer;
  }

  private ClientReply.Body createReply(ClientRequest.Body body) {
    if (body instanceof ClientRequest.Write && isPrimaryDown) {
      return new ClientReply.Failure(ErrorCode.UNAVAILABLE, "no quorum", cluster.epoch);
    }
    if (!(body instanceof ClientRequest.Admin)) {
      return null;
    }
    if (isRegistryDown) {
      return new ClientReply.Admin(AdminCodec.encodeFailure(ErrorCode.UNAVAILABLE, "no leader"));
    }
    return new ClientReply.Admin(
        adminReplies.isEmpty()
            ? AdminCodec.encodeReply(new EpochReply(CORRECTION_EPOCH))
            : adminReplies.remove());
  }

  /** Returns the error message of a correction during a registry outage. */
  private String failRecording(SourceWriter writer) {
    isRegistryDown = true;
    Throwable failure = catchThrowable(() -> writer.overwrite(ROWS));
    isRegistryDown = false;
    return failure.getMessage();
  }

  private void failPart(SourceWriter writer, String key) {
    isPrimaryDown = true;
    assertThatThrownBy(() -> writePart(writer, key)).isInstanceOf(GenlockException.class);
    isPrimaryDown = false;
  }

  private static void writePart(SourceWriter writer, String key) {
    writer.overwritePart(ROWS, AdminOptions.DEFAULT.withIdempotencyKey(key), 2, CORRECTION_EPOCH);
  }
}
