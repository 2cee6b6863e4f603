package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.row.FeatureStatus;
import dev.genlock.protocol.serving.ClientRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaseAndClockTest extends ClientFixture {
  @ParameterizedTest
  @CsvSource({"97, true", "99, false", "150, false"})
  void acceptsAReplyOnlyWithinItsLeaseLessClockDrift(int delayMillis, boolean accepted) {
    FeatureReader reader = openReader();
    for (FakeNode node : cluster.nodes.values()) {
      node.leaseMillis = 100;
      node.replyDelayMillis = delayMillis;
    }

    CompletableFuture<FeatureVector> read = reader.getVectorAsync(KEYS);

    if (accepted) {
      assertThat(awaitResult(read).getDouble(0)).isEqualTo(1);
    } else {
      assertThat(awaitFailure(read, ErrorCode.UNAVAILABLE)).hasMessageContaining("lease");
    }
  }

  @Test
  void readsAgainWhenOnePartExpiresWhileAnotherIsAwaited() {
    cluster.setReaders(3, "d");
    FeatureReader reader = openReader();
    List.of("a", "b", "c").forEach(id -> getNode(id).leaseMillis = 20);
    getNode("d").replyDelayMillis = 30;
    CompletableFuture<FeatureVector> read = reader.getVectorAsync(KEYS);
    loop.runForMillis(10);

    cluster.putRow("prep@1", 7L, 0, row -> row.setDouble(0, 99));
    getNode("d").replyDelayMillis = 0;

    assertThat(awaitResult(read).getDouble(0)).isEqualTo(99);
  }

  @Test
  void readsAgainWhenTheBlockedCallerResumesAfterTheLease() {
    connect(ClientOptions.DEFAULT.withReadTimeout(Duration.ofSeconds(10)));
    FeatureReader reader = openReader();
    loop.afterExternalSubmit =
        () -> {
          loop.runForMillis(4000);
          cluster.putRow("prep@1", 7L, 0, row -> row.setDouble(0, 99));
          loop.afterExternalSubmit = () -> loop.runForMillis(1);
        };

    assertThat(reader.getVector(KEYS).getDouble(0)).isEqualTo(99);
  }

  @ParameterizedTest
  @CsvSource({
    // Row age, error of the client's clock, error of cluster time, all in ms; expected result.
    "59900,      0,      0, PRESENT",
    "60100,      0,      0, STALE",
    "59900,    200,      0, PRESENT",
    "60100,   -200,      0, STALE",
    "59900,    300,      0, CLOCK_SKEW",
    "60100,   -300,      0, CLOCK_SKEW",
    "59900,      0,    300, CLOCK_SKEW",
    "60100,      0,   -300, CLOCK_SKEW",
    " 1000,  30000,      0, PRESENT",
    "99000,      0, -30000, STALE"
  })
  void neverGivesAWrongStatusBecauseOfOneWrongClock(
      long ageMillis, long clientErrorMillis, long clusterErrorMillis, String expected) {
    FeatureReader reader = openReader();
    cluster.putRow("prep@1", 7L, ageMillis, row -> row.setDouble(0, 1));
    loop.wallClockErrorMicros = clientErrorMillis * 1000;
    cluster.clockErrorMicros = clusterErrorMillis * 1000;

    CompletableFuture<FeatureVector> read = reader.getVectorAsync(KEYS);

    if (expected.equals("CLOCK_SKEW")) {
      awaitFailure(read, ErrorCode.CLOCK_SKEW);
    } else {
      assertThat(awaitResult(read).getStatus(0)).hasToString(expected);
    }
  }

  @Test
  void doesNotMistakeADelayedReplyForClockSkew() {
    FeatureReader reader = openReader();
    cluster.putRow("prep@1", 7L, MAX_STALENESS_MILLIS - 200, row -> row.setDouble(0, 1));
    cluster.nodes.values().forEach(node -> node.replyDelayMillis = 400);

    assertThat(readVector(reader).getStatus(0)).isEqualTo(FeatureStatus.STALE);
  }

  @Test
  void pauseDuringAPingDoesNotSetClusterTimeBack() {
    connect();
    CompletableFuture<Void> ping = new CompletableFuture<>();
    cluster.script =
        body -> {
          if (body instanceof ClientRequest.Ping) {
            ping.complete(null);
          }
          return null;
        };
    awaitResult(ping);

    loop.pauseForMillis(6000);
    loop.runForMillis(0);

    // The lower bound allows for a drift of 1% since the previous reply, 6.5 s ago.
    assertThat(loop.getTrueTimeMicros() - client.getClusterTimeMicros()).isBetween(0L, 66_000L);
  }
}
