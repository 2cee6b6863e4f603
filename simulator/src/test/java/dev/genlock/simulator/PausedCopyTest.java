package dev.genlock.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.simulator.machine.SimulatedLoop;
import org.junit.jupiter.api.Test;

class PausedCopyTest extends SourceClusterFixture {
  /** Some pause falls between the timer of a congestion interval and its reading of the clock. */
  @Test
  void primaryCopiesItsShardsAfterPausesInsideCalls() {
    startCluster(4);
    SimulatedLoop loop = getStore(1).getHost().findProcess().getLoops().getFirst();
    for (int readCount = 0; readCount < 200; readCount++) {
      loop.setSuspension(new SimulatedLoop.Suspension(readCount % 50, 150_000_000, false, false));
      runForMillis(400);
    }

    new RandomPlacement(cluster).addCachesOnAllNodes();
    runForMillis(10_000);

    assertThat(cluster.getImage().rosters().values())
        .allMatch(roster -> roster.readers().size() == 4);
  }
}
