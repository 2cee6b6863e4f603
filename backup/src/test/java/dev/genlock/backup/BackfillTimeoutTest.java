package dev.genlock.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BackfillTimeoutTest {
  @Test
  void expiresOnlyAfterTenMinutesWithAnUnavailableShard() {
    BackfillTimeout timeout = new BackfillTimeout(0);

    assertThat(timeout.hasExpired(0, TimeUnit.MINUTES.toNanos(120))).isFalse();
    assertThat(timeout.hasExpired(1, TimeUnit.MINUTES.toNanos(129))).isFalse();
    assertThat(timeout.hasExpired(1, TimeUnit.MINUTES.toNanos(130))).isTrue();
  }
}
