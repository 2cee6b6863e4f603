package dev.genlock.client.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import org.junit.jupiter.api.Test;

class WriteBufferTest {
  private static final int MEBIBYTE = 1 << 20;

  private final WriteBuffer buffer = new WriteBuffer();

  @Test
  void sourceThatFillsTheBufferLeavesABoundedReserveToTheOthers() {
    buffer.reserveSpace(1, (int) WriteBuffer.MAX_BYTES, false);
    assertRefused(1, 1);

    for (int sourceId = 2; sourceId < 10; sourceId++) {
      buffer.reserveSpace(sourceId, 2 * MEBIBYTE, false);
      assertRefused(sourceId, 1);
    }
    assertRefused(10, 1);

    buffer.releaseSpace(2, 2 * MEBIBYTE);
    assertRefused(1, 1);
    buffer.reserveSpace(2, 2 * MEBIBYTE, false);
  }

  private void assertRefused(int sourceId, int byteCount) {
    assertThatThrownBy(() -> buffer.reserveSpace(sourceId, byteCount, false))
        .isInstanceOfSatisfying(
            GenlockException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED));
  }
}
