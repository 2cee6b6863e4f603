package dev.genlock.registry.catalog;

import dev.genlock.protocol.admin.AdminRequest.CloseWriter;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A task that keeps restarting before its first checkpoint makes the source lag. */
class SessionRestartContinuityTest extends ContinuityFixture {
  @Test
  void taskThatRestartsWithoutClosingLags() {
    restartTaskRepeatedly(false);
    assertNotMaintained("lagging", "task");
  }

  @Test
  @ExpectedToFail("crash-loop-with-close-never-lags")
  void taskThatClosesBeforeEachRestartLags() {
    restartTaskRepeatedly(true);
    assertNotMaintained("lagging", "task");
  }

  private void restartTaskRepeatedly(boolean closesSession) {
    deploy("10m", "2h");
    for (int i = 0; i < 8; i++) {
      long token = openWriter(1, "task");
      repeatEveryMinute(3, () -> push(1));
      if (closesSession) {
        call(new CloseWriter("stats", 1, "task", token));
      }
    }
    openWriter(1, "task");
  }
}
