package dev.genlock.store.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.core.image.Address;
import dev.genlock.protocol.control.RegistryMessage.ClockReply;
import dev.genlock.store.testing.TestLoop;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReferenceClocksTest {
  private static final Address REGISTRY = new Address("registry", 1);

  @Test
  void referenceWhoseOnlyReplyWasDelayedIsNotChosen() {
    TestLoop loop = new TestLoop();
    ReferenceClocks clocks = new ReferenceClocks(loop, List.of(REGISTRY), (_, _) -> {}, () -> 1);
    long sentNanos = loop.getNanoTime();
    assertThat(clocks.chooseReference()).isNull();
    loop.advanceTime(Duration.ofSeconds(30));

    clocks.handleReply(REGISTRY, new ClockReply(sentNanos, 7, 0, false));
    assertThat(clocks.chooseReference()).isNull();

    clocks.handleReply(REGISTRY, new ClockReply(loop.getNanoTime(), 7, 0, false));
    assertThat(clocks.chooseReference()).isNotNull();
  }
}
