package dev.genlock.registry.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.protocol.control.NodeStatus;
import dev.genlock.protocol.control.RegistryMessage.StatusRequest;
import dev.genlock.registry.testing.FakeStoreNode;
import dev.genlock.registry.testing.TestRegistry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StatusTimeoutTest {
  private static final StatusRequest ROLLBACK_REQUEST =
      StatusRequest.SHARDS_ONLY.withSampleCoverage(true);
  private static final StatusRequest PROMOTION_REQUEST = ROLLBACK_REQUEST.withViewIds(List.of(1));

  private final TestRegistry registry = new TestRegistry(3);
  private final FakeStoreNode store = registry.stores.values().iterator().next();
  private final List<@Nullable NodeStatus> replies = new ArrayList<>();

  @Test
  void slowCoverageSampleOfARunningNodeIsAwaited() {
    requestStatus(PROMOTION_REQUEST, 7);
    registry.loop.runForMillis(30_000);

    assertThat(replies).singleElement().isNotNull();
  }

  @Test
  void coverageSampleIsAbandonedOnceItsNodeIsSilent() {
    requestStatus(PROMOTION_REQUEST, 60);
    registry.loop.runForMillis(2_500);
    assertThat(replies).isEmpty();

    store.silent = true;
    registry.loop.runForMillis(1_600);

    assertThat(replies).singleElement().isNull();
  }

  @Test
  void coverageSampleIsAbandonedAtItsDeadline() {
    requestStatus(PROMOTION_REQUEST, 25);
    registry.loop.runForMillis(30_000);

    assertThat(replies).singleElement().isNull();
  }

  @Test
  void slowNodeDelaysARollbackByAtMostTwoSeconds() {
    requestStatus(ROLLBACK_REQUEST, 7);
    registry.loop.runForMillis(2_100);

    assertThat(replies).singleElement().isNull();
  }

  private void requestStatus(StatusRequest request, int replyDelaySeconds) {
    store.statusDelayNanos = SECONDS.toNanos(replyDelaySeconds);
    registry.getHost().requestStatus(store.getRegistration().nodeId(), request, replies::add);
  }
}
