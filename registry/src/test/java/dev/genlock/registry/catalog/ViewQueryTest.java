package dev.genlock.registry.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.GenerationState;
import dev.genlock.protocol.admin.AdminRequest;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ViewQueryTest extends ContinuityFixture {
  @Test
  void readyStateIsReportedOnlyOnceItsEpochIsConfirmed() {
    deploy("never", "never");
    Duration delay = Duration.ofSeconds(5);
    host.confirmationDelayNanos = delay.toNanos();
    Instant start = getNow();

    assertThat(call(new AdminRequest.GetView("prep", 1)).state()).isEqualTo(GenerationState.READY);

    assertThat(getNow()).isAfterOrEqualTo(start.plus(delay));
  }
}
