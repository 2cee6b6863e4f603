package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.error.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Durations in these tests are virtual time. */
class ReadBatchingTest extends ClientFixture {
  /** Returns the socket writes that {@code readCount} evenly spaced reads needed. */
  private int countWrites(int readCount, long intervalNanos, int replyDelayMillis) {
    FeatureReader reader = openReader();
    readVector(reader);
    FakeNode node = getNode("c");
    node.replyDelayMillis = replyDelayMillis;
    int initialWriteCount = node.writeCount;
    List<CompletableFuture<FeatureVector>> reads = new ArrayList<>();
    for (int i = 0; i < readCount; i++) {
      loop.schedule(i * intervalNanos, () -> reads.add(reader.getVectorAsync(KEYS)));
    }
    loop.runForMillis(readCount * intervalNanos / 1_000_000 + 10);
    assertThat(reads)
        .hasSize(readCount)
        .allMatch(read -> read.isDone() && !read.isCompletedExceptionally());
    return node.writeCount - initialWriteCount;
  }

  @Test
  void busyClientSharesEachSocketWriteAmongManyReads() {
    assertThat(countWrites(2000, 20_000, 1)).isLessThan(2000 / 10);
  }

  @Test
  void quietClientSendsAtOnceOverASlowNetwork() {
    assertThat(countWrites(200, 400_000, 2)).isGreaterThan(180);
  }

  @Test
  void batchDecodesRepeatedAndMissingRowsOfEachVector() {
    FeatureReader reader = openReader().select(List.of("prep:minutes", "zone:amount"));
    FeatureBatch batch =
        awaitResult(
            reader.getVectorsAsync(
                List.of(
                    KEYS,
                    KEYS,
                    Map.of("restaurant_id", 8L, "zone_id", "north"),
                    Map.of("restaurant_id", 7L, "zone_id", "south"))));
    float[] values = new float[8];
    boolean[] valid = new boolean[8];

    batch.copyTo(values, valid);

    assertThat(values).containsExactly(1, 50, 1, 50, Float.NaN, 50, 1, Float.NaN);
    assertThat(valid).containsExactly(true, true, true, true, false, true, true, false);
  }

  @Test
  void unsetStringKeyAfterASetOneIsRefused() {
    FeatureReader reader = openReader().select(List.of("zone:amount"));
    KeyBatch keys = reader.createKeyBatch(2).setString(0, 0, "north");

    assertThat(awaitFailure(reader.getVectorsAsync(keys), ErrorCode.INVALID_ARGUMENT))
        .hasMessageContaining("vector 1");
  }
}
