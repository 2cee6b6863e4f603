package dev.genlock.store.disk;

import static dev.genlock.store.disk.DiskFixture.encodeText;
import static dev.genlock.store.disk.DiskFixture.listFiles;
import static dev.genlock.store.disk.DiskFixture.recoverState;
import static dev.genlock.store.testing.FileSearch.findFiles;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskPurgeTest {
  private static final String SECRET = "secret";
  private static final int LAST_INDEX = 40;

  @TempDir Path directory;
  private final AtomicBoolean isPurged = new AtomicBoolean();

  @Test
  void quarantinedShardStaysUntilALaterErasure() throws IOException {
    Path copy = directory.resolve("quarantine-shard-1-term-2-index-3");
    String rowFile = "data/" + RowFileDirectory.formatName(7);
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.appendEntry(1, 1, "replaced");
      fixture.writeCheckpoint(1, 1, "header", "first", "second");
      fixture.appendEntry(1, 2, "kept");
      fixture.appendEntry(2, 1, "other");
      fixture.appendEntry(1, 3, SECRET);
      fixture.disk.beginCheckpoint(1, 2, encodeText("unfinished"));
      Files.write(directory.resolve(rowFile), new byte[3 << 20]);

      ShardDisk.Quarantine quarantine = new ShardDisk.Quarantine(1, 2, 3, 5, List.of(7L, 8L));
      fixture.awaitCallback(onDurable -> fixture.disk.quarantineShard(quarantine, onDurable));
    }
    assertThat(recoverState(directory)).isEqualTo(Map.of(2, List.of("1 other")));
    assertThat(copy.resolve(rowFile)).hasSameBinaryContentAs(directory.resolve(rowFile));
    assertThat(recoverState(copy))
        .isEqualTo(
            Map.of(
                1,
                List.of(
                    "checkpoint 1 header",
                    "chunk first",
                    "chunk second",
                    "2 kept",
                    "3 " + SECRET)));

    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.writeCheckpoint(2, 1, "other");
      fixture.awaitCallback(onPurged -> fixture.disk.purge(5, onPurged));
      assertThat(copy).exists();
      fixture.awaitCallback(onPurged -> fixture.disk.purge(6, onPurged));
    }
    assertThat(findFiles(directory, SECRET)).isEmpty();
  }

  @Test
  void removesOldBytesFromEveryKindOfFile() throws IOException {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.appendEntry(1, 1, SECRET);
    }
    DiskStorage.quarantine(directory);
    Files.writeString(directory.resolve("quarantine-notes"), "an operator's file");
    try (DiskFixture fixture = new DiskFixture(directory)) {
      writeSecrets(fixture);
      fixture.appendEntry(2, 1, SECRET);
      fixture.disk.beginCheckpoint(2, 1, encodeText(SECRET));
      fixture.disk.deleteShard(2, () -> {});
      fixture.appendEntry(3, 1, SECRET);
      fixture.appendEntry(3, 1, "replacement");
      assertThat(findFiles(directory, SECRET).toString())
          .contains(".log", ".spare", ".checkpoint", "quarantine-1");

      fixture.disk.purge(1, () -> isPurged.set(true));
      assertThat(fixture.disk.listShardsToCheckpoint()).containsExactly(1, 3);
      fixture.appendEntry(1, LAST_INDEX + 1, "new");
      fixture.writeCheckpoint(1, LAST_INDEX, "first");
      assertThat(isPurged).isFalse();
      fixture.writeCheckpoint(3, 1, "third");
      fixture.runUntil(isPurged::get);

      assertThat(findFiles(directory, SECRET)).isEmpty();
      assertThat(fixture.disk.listShardsToCheckpoint()).isEmpty();
    }
    assertThat(directory.resolve("quarantine-notes")).exists();
    assertThat(recoverState(directory))
        .isEqualTo(
            Map.of(1, List.of("checkpoint 40 first", "41 new"), 3, List.of("checkpoint 1 third")));
  }

  @Test
  void waitsForASecondCheckpointIfOneWasInProgress() {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.appendEntry(1, 1, SECRET);
      ShardDisk.CheckpointWriter writer = fixture.disk.beginCheckpoint(1, 1, encodeText(SECRET));
      fixture.appendEntry(1, 2, "remove " + SECRET);
      fixture.disk.purge(1, () -> isPurged.set(true));
      fixture.awaitCallback(onDurable -> writer.finish(0, onDurable));

      assertThat(fixture.disk.listShardsToCheckpoint()).containsExactly(1);
      fixture.writeCheckpoint(1, 2, "header");
      fixture.runUntil(isPurged::get);
      assertThat(findFiles(directory, SECRET)).isEmpty();
    }
  }

  @Test
  void endsAtOnceOnAnEmptyDisk() {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.awaitCallback(onPurged -> fixture.disk.purge(1, onPurged));
      fixture.awaitCallback(onPurged -> fixture.disk.purge(1, onPurged));
      fixture.appendEntry(1, 1, "entry");
    }
    assertThat(recoverState(directory)).isEqualTo(Map.of(1, List.of("1 entry")));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 8, 11, 15, 25, 50})
  void purgeAfterARestartFinishesAnInterruptedOne(int stepCount) {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      writeSecrets(fixture);
      fixture.disk.purge(1, () -> {});
      fixture.disk.beginCheckpoint(1, LAST_INDEX, encodeText("header")).finish(0, () -> {});
      for (int step = 0; step < stepCount; step++) {
        fixture.runStep();
      }
    }
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.disk.purge(1, () -> isPurged.set(true));
      if (!fixture.disk.listShardsToCheckpoint().isEmpty()) {
        fixture.writeCheckpoint(1, LAST_INDEX, "header");
      }
      fixture.runUntil(isPurged::get);
      assertThat(findFiles(directory, SECRET)).isEmpty();
    }
    assertThat(recoverState(directory)).isEqualTo(Map.of(1, List.of("checkpoint 40 header")));
  }

  @Test
  void sparesShrinkWithTheCheckpoints() throws IOException {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      String rows = "x".repeat(100_000);
      fixture.writeCheckpoint(1, 0, "header", rows);
      for (int index = 1; index <= LAST_INDEX; index++) {
        fixture.appendEntry(1, index, "x".repeat(2000));
      }
      fixture.writeCheckpoint(1, LAST_INDEX, "header", rows);
      fixture.readEntries(1, 1, 1, 1);
      assertThat(listFiles(directory, ".spare")).hasSizeGreaterThan(30);

      fixture.writeCheckpoint(1, LAST_INDEX, "header");
      fixture.readEntries(1, 1, 1, 1);
      assertThat(listFiles(directory, ".spare")).hasSizeLessThan(8);
    }
  }

  /** Leaves a checkpoint, spares, and a log whose last segment is overwriting a spare. */
  private static void writeSecrets(DiskFixture fixture) {
    for (int index = 1; index <= LAST_INDEX; index++) {
      fixture.appendEntry(1, index, SECRET.repeat(index <= 30 ? 200 : 1));
      if (index == 30) {
        fixture.writeCheckpoint(1, index, "header", SECRET);
        // A read runs after the earlier deletions of segments.
        fixture.readEntries(1, 1, 1, 1);
      }
    }
  }
}
