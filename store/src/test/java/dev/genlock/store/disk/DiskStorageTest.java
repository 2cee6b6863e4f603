package dev.genlock.store.disk;

import static dev.genlock.store.disk.DiskFixture.encodeText;
import static dev.genlock.store.disk.DiskFixture.listFiles;
import static dev.genlock.store.disk.DiskFixture.recoverState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskStorageTest {
  @TempDir Path directory;

  @Test
  void keepsItsIdentityUntilQuarantined() {
    String diskId;
    try (DiskFixture fixture = new DiskFixture(directory)) {
      diskId = fixture.disk.getDiskId();
      assertThat(fixture.disk.getClusterId()).isNull();
      fixture.disk.saveClusterId("cluster-a");
      fixture.appendEntry(1, 1, "a");
    }
    try (DiskFixture fixture = new DiskFixture(directory)) {
      assertThat(fixture.disk.getDiskId()).isEqualTo(diskId);
      assertThat(fixture.disk.getClusterId()).isEqualTo("cluster-a");
    }
    assertThat(DiskStorage.quarantine(directory).resolve("identity")).exists();
    try (DiskFixture fixture = new DiskFixture(directory)) {
      assertThat(fixture.disk.getDiskId()).isNotEqualTo(diskId);
      assertThat(fixture.recovered).isEmpty();
    }
  }

  @Test
  void refusesADirectoryThatIsInUse() {
    try (var _ = new DiskFixture(directory)) {
      assertThatThrownBy(() -> new DiskFixture(directory))
          .isInstanceOfSatisfying(DiskException.class, e -> assertThat(e.isCorruption()).isFalse())
          .hasMessageContaining("lock");
      assertThatThrownBy(() -> DiskStorage.quarantine(directory)).isInstanceOf(DiskException.class);
    }
  }

  @Test
  void readsEntriesAcrossSegmentsWithinTheByteLimit() {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      for (int index = 1; index <= 30; index++) {
        fixture.disk.append(1, index, encodeText("e" + index), () -> {});
        fixture.disk.append(2, index, new byte[index * 2000], () -> {});
      }
      assertThat(fixture.readEntries(1, 1, 99, 1000)).hasSize(30).endsWith("e30");
      assertThat(fixture.readEntries(1, 2, 30, 5)).containsExactly("e2", "e3");
      assertThat(fixture.readEntries(1, 2, 30, 0)).containsExactly("e2");
      fixture.writeCheckpoint(1, 10, "h");
      assertThat(fixture.readEntries(1, 10, 30, 1000)).isEmpty();
      assertThat(fixture.readEntries(1, 11, 12, 1000)).containsExactly("e11", "e12");
    }
  }

  @Test
  void refusesAnAppendThatLeavesAGapOrPrecedesTheCheckpoint() {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.writeCheckpoint(1, 10, "h");
      assertThatIllegalArgumentException().isThrownBy(() -> fixture.appendEntry(1, 12, "a"));
      assertThatIllegalArgumentException().isThrownBy(() -> fixture.appendEntry(1, 10, "a"));
    }
  }

  @Test
  void unfinishedCheckpointKeepsTheOldStateAndLeavesNoFile() throws IOException {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.appendEntry(1, 1, "a");
      var writer = fixture.disk.beginCheckpoint(1, 1, encodeText("h"));
      fixture.awaitCallback(onWritten -> writer.write(encodeText("c"), onWritten));
      fixture.appendEntry(1, 2, "b");
      fixture.disk.beginCheckpoint(2, 50, encodeText("snapshot"));
      fixture.disk.append(2, 51, encodeText("x"), () -> fail("durable before its checkpoint"));
      fixture.appendEntry(1, 3, "c");
    }
    assertThat(recoverState(directory)).isEqualTo(Map.of(1, List.of("1 a", "2 b", "3 c")));
    assertThat(listFiles(directory, ".checkpoint")).isEmpty();
  }

  @Test
  void appendAfterASnapshotBecomesDurableAfterIt() {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      List<String> events = new ArrayList<>();
      fixture.appendEntry(1, 1, "old");
      fixture.disk.deleteShard(1, () -> {});
      fixture
          .disk
          .beginCheckpoint(1, 50, encodeText("h"))
          .finish(0, () -> events.add("checkpoint"));
      fixture.disk.append(1, 51, encodeText("x"), () -> events.add("entry"));
      fixture.runUntil(() -> events.size() == 2);
      assertThat(events).containsExactly("checkpoint", "entry");
    }
    assertThat(recoverState(directory)).isEqualTo(Map.of(1, List.of("checkpoint 50 h", "51 x")));
  }

  @Test
  void deletionDiscardsAFinishingCheckpoint() {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.appendEntry(1, 1, "old");
      fixture.disk.beginCheckpoint(1, 1, encodeText("h")).finish(0, () -> fail("was discarded"));
      fixture.disk.deleteShard(1, () -> {});
      fixture.appendEntry(1, 1, "new");
      fixture.writeCheckpoint(2, 0, "other");
    }
    assertThat(recoverState(directory).get(1)).containsExactly("1 new");
  }

  @Test
  void logStaysBoundedWhenOneShardIsIdle() throws IOException {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.appendEntry(2, 1, "idle");
      int checkpointCount = 0;
      for (int index = 1; index <= 300; index++) {
        fixture.appendEntry(1, index, "x".repeat(200));
        for (int shardId : fixture.disk.listShardsToCheckpoint()) {
          fixture.writeCheckpoint(shardId, shardId == 1 ? index : 1, "h");
          checkpointCount++;
        }
      }
      // 300 entries and the records that start 60 segments weigh 22 times the limit.
      assertThat(checkpointCount).isBetween(11, 23);
      assertThat(fixture.disk.getUsedBytes()).isLessThan(DiskFixture.MIN_LOG_WEIGHT);
    }
    assertThat(recoverState(directory).get(2)).containsExactly("checkpoint 1 h");
    assertThat(listFiles(directory, ".log")).hasSizeLessThan(9);
    assertThat(listFiles(directory, ".checkpoint")).hasSize(2);
  }

  @Test
  void reusedSegmentsNeverRecoverTheirOldRecords() throws IOException {
    boolean endedInOldContent = false;
    int index = 0;
    for (int restart = 0; restart < 30; restart++) {
      List<String> expected = new ArrayList<>();

      try (DiskFixture fixture = new DiskFixture(directory)) {
        // Entries of one size put old and new records at the same offsets.
        for (int count = 0; count < 12; count++) {
          fixture.appendEntry(1, ++index, "%200d".formatted(index));
        }
        fixture.writeCheckpoint(1, index, "h");
        expected.add("checkpoint " + index + " h");
        for (int count = 0; count <= restart % 7; count++) {
          fixture.appendEntry(1, ++index, "%200d".formatted(index));
          expected.add("%d %200d".formatted(index, index));
        }
      }
      Path lastSegment = listFiles(directory, ".log").getLast();
      long segmentBytes = Files.size(lastSegment);
      assertThat(recoverState(directory).get(1)).isEqualTo(expected);
      endedInOldContent |= Files.size(lastSegment) < segmentBytes;
    }
    assertThat(endedInOldContent).isTrue();
    assertThat(listFiles(directory, ".spare")).hasSizeLessThanOrEqualTo(6);
  }

  @Test
  void largeCheckpointsAreRewrittenOnlyAfterAsManyLogBytes() {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.writeCheckpoint(1, 0, "h", "c".repeat(100_000));
      int index = 0;
      while (fixture.disk.listShardsToCheckpoint().isEmpty()) {
        fixture.disk.append(1, ++index, new byte[5000], () -> {});
      }
      assertThat(index).isBetween(19, 22);
    }
  }

  @Test
  void recoversARandomHistoryAcrossRestarts() {
    SplittableRandom random = new SplittableRandom(7);
    Map<Integer, List<String>> expected = new TreeMap<>();
    long[] checkpointIndexes = new long[4];
    long[] lastIndexes = new long[4];
    for (int restart = 0; restart < 25; restart++) {
      try (DiskFixture fixture = new DiskFixture(directory)) {
        assertThat(fixture.recovered).isEqualTo(expected);
        for (int step = random.nextInt(60); step > 0; step--) {
          int shardId = random.nextInt(4);
          String text = "v" + random.nextInt();
          List<String> calls = expected.computeIfAbsent(shardId, _ -> new ArrayList<>());
          long lastIndex = lastIndexes[shardId];
          int choice = random.nextInt(25);
          if (choice == 0) {
            fixture.disk.deleteShard(shardId, () -> {});
            expected.remove(shardId);
            checkpointIndexes[shardId] = 0;
            lastIndexes[shardId] = 0;
          } else if (choice < 4) {
            long index =
                random.nextLong(checkpointIndexes[shardId], calls.isEmpty() ? 99 : lastIndex + 1);
            fixture.writeCheckpoint(shardId, index, text, "a", "");
            calls.subList(0, calls.size() - (int) Math.max(0, lastIndex - index)).clear();
            calls.addAll(0, List.of("checkpoint " + index + " " + text, "chunk a", "chunk "));
            checkpointIndexes[shardId] = index;
            lastIndexes[shardId] = Math.max(lastIndex, index);
          } else {
            long index =
                choice < 7
                    ? random.nextLong(checkpointIndexes[shardId], lastIndex + 1) + 1
                    : lastIndex + 1;
            fixture.disk.append(shardId, index, encodeText(text), () -> {});
            calls.subList(calls.size() - (int) (lastIndex + 1 - index), calls.size()).clear();
            calls.add(index + " " + text);
            lastIndexes[shardId] = index;
          }
        }
      }
    }
    assertThat(recoverState(directory)).isEqualTo(expected);
  }

  @Test
  void deletedSparesAreSkipped() throws IOException {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      for (int index = 1; index <= 30; index++) {
        fixture.appendEntry(1, index, "x".repeat(200));
      }
      fixture.writeCheckpoint(1, 30, "h");
      fixture.readEntries(1, 31, 31, 1); // Runs after the segments have become spares.
      assertThat(listFiles(directory, ".spare")).isNotEmpty();
      for (Path spare : listFiles(directory, ".spare")) {
        Files.delete(spare);
      }

      AtomicInteger durableCount = new AtomicInteger();
      for (int index = 31; index <= 60; index++) {
        fixture.disk.append(1, index, new byte[200], durableCount::incrementAndGet);
      }
      fixture.runUntil(() -> durableCount.get() == 30 || !fixture.failures.isEmpty());

      assertThat(fixture.failures).isEmpty();
    }
    assertThat(recoverState(directory).get(1)).hasSize(31);
  }
}
