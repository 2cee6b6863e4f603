package dev.genlock.history.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FileJobsTest {
  @Test
  void smallJobsOverlapAndOutlastAFailure() {
    Phaser barrier = new Phaser(32);
    AtomicInteger endedCount = new AtomicInteger();
    FileJobs jobs = new FileJobs();
    jobs.startJob(
        1000,
        () -> {
          throw new IOException("unreadable");
        });
    for (int job = 0; job < 32; job++) {
      jobs.startJob(
          1000,
          () -> {
            barrier.arriveAndAwaitAdvance();
            endedCount.incrementAndGet();
          });
    }

    assertThatThrownBy(jobs::awaitJobs).hasMessage("unreadable");
    assertThat(endedCount).hasValue(32);
  }
}
