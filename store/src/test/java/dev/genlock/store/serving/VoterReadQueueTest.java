package dev.genlock.store.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.store.testing.TestLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class VoterReadQueueTest {
  private static final int READ_COUNT = 20_000;
  private static final long READ_NANOS = 100_000;

  private final TestLoop loop = new TestLoop();
  private final VoterReadQueue queue = new VoterReadQueue(loop);
  private final List<Boolean> admissions = new ArrayList<>();

  @Test
  void burstOfReadsDelaysAPollByOneSliceAndItsExcessIsRefused() {
    for (int count = 0; count < READ_COUNT; count++) {
      queue.submit(this::runRead);
    }
    long[] pollNanos = new long[1];
    loop.execute(() -> pollNanos[0] = loop.getNanoTime());
    loop.runUntil(() -> admissions.size() == READ_COUNT);

    assertThat(pollNanos[0]).isEqualTo(VoterReadQueue.SLICE_NANOS);
    assertThat(admissions.stream().filter(isAdmitted -> isAdmitted).count() * READ_NANOS)
        .isBetween(VoterReadQueue.MAX_WAIT_NANOS / 2, VoterReadQueue.MAX_WAIT_NANOS * 6 / 10);

    queue.submit(this::runRead);
    loop.runUntil(() -> admissions.size() > READ_COUNT);
    assertThat(admissions.getLast()).isTrue();
  }

  private void runRead(boolean isAdmitted) {
    admissions.add(isAdmitted);
    loop.advanceTime(Duration.ofNanos(isAdmitted ? READ_NANOS : 0));
  }
}
