package dev.genlock.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckpointOutageTest extends IngestFixture {
  private final CompletableFuture<Void> unanswered = new CompletableFuture<>();
  private TopicIngester node;

  CheckpointOutageTest() {
    super(1);
  }

  @BeforeEach
  void stopRegistry() {
    node = runNode();
    generation.heldCheckpoint = unanswered;
  }

  @Test
  void recordsAreCopiedWhileACheckpointWaitsForTheRegistry() {
    for (long value = 1; value <= 3; value++) {
      copyRow(value);
      assertThat(generation.readValue("a")).isEqualTo(value);
    }
    generation.heldCheckpoint = null;
    unanswered.completeExceptionally(new GenlockException(ErrorCode.UNAVAILABLE, "no leader"));
    assertThat(node.isReady()).isFalse();

    node.startCheckpoint();

    assertThat(node.isReady()).isTrue();
    assertThat(getCheckpoint().positions().values()).containsExactly(3L);
  }

  @Test
  void refusedCheckpointEndsTheIngester() {
    copyRow(1);
    unanswered.completeExceptionally(new GenlockException(ErrorCode.WRITER_FENCED, "replaced"));

    assertThatThrownBy(node::startCheckpoint)
        .isInstanceOf(GenlockException.class)
        .hasMessage("replaced");
  }

  private void copyRow(long value) {
    advanceClock(Duration.ofSeconds(1));
    sendRow("a", nowMicros, value);
    node.refreshTopic();
    while (node.copyRecords(Duration.ZERO)) {}
    node.startCheckpoint();
  }
}
