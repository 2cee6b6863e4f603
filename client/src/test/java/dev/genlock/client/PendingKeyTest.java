package dev.genlock.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.client.read.PendingKeyRouter;
import dev.genlock.core.row.KeyCodec;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** Node c reads both keys, and node a is the primary of the pending one. */
class PendingKeyTest extends ClientFixture {
  private FeatureReader openReaderWithPendingRow() {
    FeatureReader reader = openReader();
    getNode("c").pendingKey = ByteBuffer.wrap(KeyCodec.encodeInt64(7));
    return reader;
  }

  @Test
  void readsOnlyThePendingKeyFromItsPrimary() {
    FeatureVector vector = readVector(openReaderWithPendingRow());

    assertThat(vector.getDouble(0)).isEqualTo(1);
    assertThat(vector.getDouble(2)).isEqualTo(50);
    assertThat(getNode("c").readCount).isEqualTo(1);
    assertThat(getNode("a").keyCount).isEqualTo(1);
    assertThat(client.getCounters().readMessageCount()).isEqualTo(2);
  }

  @Test
  void waitsAtAReaderWhenThePrimaryIsDead() {
    FeatureReader reader = openReaderWithPendingRow();
    getNode("a").kill();

    assertThat(readVector(reader).getDouble(0)).isEqualTo(1);
    assertThat(readVector(reader).getDouble(0)).isEqualTo(1);
  }

  @Test
  void keyThatIsAlwaysPendingStaysMostlyWithItsReader() {
    FeatureReader reader = openReaderWithPendingRow();
    for (int i = 0; i < 2 * PendingKeyRouter.MAX_BURST_KEY_COUNT; i++) {
      readVector(reader);
    }
    int primaryReadCount = getNode("a").readCount;

    for (int i = 0; i < 1000; i++) {
      assertThat(readVector(reader).getDouble(0)).isEqualTo(1);
    }

    assertThat(getNode("a").readCount - primaryReadCount).isBetween(249, 251);
  }
}
