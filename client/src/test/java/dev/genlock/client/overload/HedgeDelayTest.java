package dev.genlock.client.overload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The client receives 50 replies in each millisecond. */
class HedgeDelayTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private final HedgeDelay delay = new HedgeDelay(2000 * MILLISECOND_NANOS, 0);
  private long nowNanos;

  @Test
  void recurringSlowBatchesAreNotLate() {
    for (int period = 0; period < 100; period++) {
      receiveReplies(1, 5000);
      receiveReplies(49, 1000);
    }

    assertThat(delay.getDelayNanos()).isBetween(5 * MILLISECOND_NANOS, 11 * MILLISECOND_NANOS);
  }

  @Test
  void repliesAfterOnePauseCountOnce() {
    receiveReplies(5, 200_000);

    assertThat(delay.getDelayNanos()).isLessThan(4 * MILLISECOND_NANOS);
  }

  @Test
  void delayFollowsCongestionAndReturnsAfterIt() {
    receiveReplies(500, 20_000);
    assertThat(delay.getDelayNanos()).isGreaterThan(30 * MILLISECOND_NANOS);

    receiveReplies(1000, 100);
    assertThat(delay.getDelayNanos()).isEqualTo(3 * MILLISECOND_NANOS);
  }

  private void receiveReplies(int durationMillis, long roundTripMicros) {
    for (int index = 0; index < 50 * durationMillis; index++) {
      nowNanos += MILLISECOND_NANOS / 50;
      delay.recordRoundTrip(roundTripMicros * 1000, nowNanos);
    }
  }
}
