package dev.genlock.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.harness.bench.MassRollout.ManifestUse;
import dev.genlock.harness.breakdown.Phase;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MassRolloutTest {
  private static final MassRollout ROLLOUT = new MassRollout(Set.of("a", "b"), 10, 20, 21);
  private static final List<ManifestUse> USES =
      List.of(
          new ManifestUse(0, "a", 11, 21.0, 20.5),
          new ManifestUse(0, "b", 12, 22.0, null),
          new ManifestUse(0, "restored", 22, null, 60.0),
          new ManifestUse(1, "a", 13, null, 28.0));

  @Test
  void clientFinishesAPhaseWithItsLastReader() {
    assertThat(ROLLOUT.computePhases(USES, 3))
        .containsExactly(
            new Phase("mass promotion", "2 of 3 clients", 2, 3, 3, "client 1"),
            new Phase("mass rollback", "1 of 2 clients", 2, 2, 2, "client 0"));
  }

  @Test
  void fenceCheckSeesAClientThatMissedTheRollback() {
    assertThat(ROLLOUT.computeLastAnswerDelays(USES)).containsExactly(-0.5, 7.0);
  }
}
