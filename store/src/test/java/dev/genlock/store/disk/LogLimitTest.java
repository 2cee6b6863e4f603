package dev.genlock.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogLimitTest {
  @TempDir Path directory;

  @Test
  void limitMakesAShortLogOverdueAndLetsACheckpointFreeIt() {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      for (int index = 1; index <= 4; index++) {
        fixture.appendEntry(1, index, "x".repeat(700));
      }
      assertThat(fixture.disk.listShardsToCheckpoint()).isEmpty();

      fixture.disk.limitLog(500);
      assertThat(fixture.disk.listShardsToCheckpoint()).containsExactly(1);
      assertThat(fixture.disk.listOverdueShards()).containsExactly(1);
      fixture.writeCheckpoint(1, 4, "header");

      assertThat(fixture.disk.measureSpace().logBytes()).isLessThan(500);
    }
  }

  @Test
  void segmentFromBeforeALowerLimitMakesItsShardOverdue() {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.appendEntry(1, 1, "x".repeat((int) DiskFixture.SEGMENT_WEIGHT));
      fixture.appendEntry(2, 1, "x");

      fixture.disk.limitLog(DiskFixture.SEGMENT_WEIGHT * 3 / 4);

      assertThat(fixture.disk.listOverdueShards()).containsExactly(1);
    }
  }
}
