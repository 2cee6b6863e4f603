package dev.genlock.store.congestion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OutboundDelayTest {
  private static final long MILLISECOND = 1_000_000;

  private final OutboundDelay delay = new OutboundDelay();
  private long nowNanos;
  private long offsetNanos = Long.MAX_VALUE - 500 * MILLISECOND;

  @Test
  void queueAtThePeerIsNotCounted() {
    sendProbe(0, 0);

    assertThat(sendProbe(10, 300)).isEqualTo(12 * MILLISECOND);
    assertThat(sendProbe(300, 0)).isEqualTo(300 * MILLISECOND);
  }

  @Test
  void estimateIsNeverTooLowUnderDrift() {
    SplittableRandom random = new SplittableRandom(1);
    for (long driftMillis : new long[] {2, -2}) {
      for (int index = 0; index < 1000; index++) {
        offsetNanos += driftMillis * MILLISECOND;
        long outboundMillis = random.nextLong(200);
        long returnMillis = random.nextLong(200);
        assertThat(sendProbe(outboundMillis, returnMillis) / MILLISECOND)
            .isBetween(outboundMillis, outboundMillis + returnMillis);
      }
    }
  }

  @Test
  void restartedPeerCountsWithItsWholeRoundTrip() {
    for (long stepMillis : new long[] {0, 100_000, -200_000}) {
      offsetNanos += stepMillis * MILLISECOND;
      assertThat(sendProbe(20, 30)).isEqualTo(50 * MILLISECOND);
    }
  }

  private long sendProbe(long outboundMillis, long returnMillis) {
    nowNanos += 100 * MILLISECOND;
    return delay.estimateDelayNanos(
        nowNanos,
        nowNanos + offsetNanos + outboundMillis * MILLISECOND,
        (outboundMillis + returnMillis) * MILLISECOND);
  }
}
