package dev.genlock.registry.catalog;

import dev.genlock.protocol.admin.AdminRequest.CloseWriter;
import org.junit.jupiter.api.Test;

/** A task that keeps restarting before its first checkpoint makes the source lag. */
class SessionRestartContinuityTest extends ContinuityFixture {
  @Test
  void taskThatRestartsWithoutClosingLags() {
    restartTaskRepeatedly(false);
    assertNotMaintained("lagging", "task");
  }

  @Test
  void taskThatClosesBeforeEachRestartLags() {
    restartTaskRepeatedly(true);
    assertNotMaintained("lagging", "task");
  }

  @Test
  void firstCheckpointEndsTheLagOfTheRestarts() {
    restartTaskRepeatedly(true);
    checkpoint("task", openWriter(1, "task"), 10L);
    assertCanRollBack();
  }

  @Test
  void tokenZeroEndsTheLagOfTheRestarts() {
    restartTaskRepeatedly(true);
    call(new CloseWriter("stats", 1, "task", openWriter(1, "task")));
    call(new CloseWriter("stats", 1, "task", 0));
    openWriter(1, "task");
    assertCanRollBack();
  }

  @Test
  void nameThatIsReusedAfterMaxLagIsNoRestart() {
    deploy("10m", "2h");
    call(new CloseWriter("stats", 1, "task", openWriter(1, "task")));
    repeatEveryMinute(11, () -> push(1));
    openWriter(1, "task");
    assertCanRollBack();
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
