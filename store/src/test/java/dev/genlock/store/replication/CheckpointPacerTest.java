package dev.genlock.store.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;

import dev.genlock.store.disk.DiskBudget;
import dev.genlock.store.disk.DiskDemand;
import dev.genlock.store.disk.DiskPressure;
import dev.genlock.store.disk.DiskStorage;
import dev.genlock.store.testing.TestLoop;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointPacerTest {
  @Test
  void loopWithoutWritesOutrunsTheLogThatAnotherFills(@TempDir Path directory) {
    try (DiskStorage disk = DiskStorage.open(directory, new TestLoop(), error -> fail(error))) {
      DiskBudget budget = new DiskBudget("test", disk);
      DiskBudget.Share idleShare = budget.addShare(() -> 0);
      DiskBudget.Share busyShare = budget.addShare(() -> 0);
      long growthBytes = 4 << 20;

      idleShare.update(DiskDemand.ofShard(1 << 20, 1 << 20, 0), 0);
      busyShare.update(DiskDemand.ofShard(1 << 10, 1 << 10, 0), growthBytes);

      assertThat(new CheckpointPacer(idleShare).computeBytesPerTick(0)).isGreaterThan(growthBytes);
    }
  }

  @Test
  void loopIsNotPacedWhileWritesWaitForTheCheckpointsOfAnother(@TempDir Path directory) {
    try (DiskStorage disk = DiskStorage.open(directory, new TestLoop(), error -> fail(error))) {
      DiskBudget budget = new DiskBudget("test", disk);
      CheckpointPacer idlePacer = new CheckpointPacer(budget.addShare(() -> 0));
      DiskBudget.Share busyShare = budget.addShare(() -> 0);
      busyShare.update(DiskDemand.ofShard(1 << 10, 1 << 10, 0), 0);
      assertThat(idlePacer.computeBytesPerTick(0)).isLessThan(1 << 20);

      busyShare.update(DiskDemand.ofShard(1L << 60, 1 << 10, 0), 0);

      assertThat(budget.getPressure()).isEqualTo(DiskPressure.WRITES);
      assertThat(idlePacer.computeBytesPerTick(0)).isEqualTo(Long.MAX_VALUE);
    }
  }
}
