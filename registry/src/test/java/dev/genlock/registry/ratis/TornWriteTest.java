package dev.genlock.registry.ratis;

import static dev.genlock.registry.ratis.TestGroup.waitUntil;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Restarts real groups from the files that interrupted and failed writes leave. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class TornWriteTest {
  private static final int NO_SNAPSHOTS = RatisLog.DEFAULT_SNAPSHOT_INTERVAL;

  @TempDir Path root;

  @Test
  void groupRestartsAfterEveryFileOfEveryVoterWasTorn() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, 16)) {
      IntStream.range(0, 20).forEach(number -> group.commit("entry " + number));
      group.waitUntilAllApplied("entry 19");
      for (int index = 0; index < 3; index++) {
        GroupFiles files = getFiles(group, index);
        waitUntil(() -> files.findSnapshot().isPresent());
      }
      for (int index = 0; index < 3; index++) {
        group.stop(index);
        tearEveryFile(group.getDirectory(index), getFiles(group, index));
      }

      for (int index = 0; index < 3; index++) {
        group.start(index, false);
      }
      group.commit("last");

      group.waitUntilAllApplied("last");
      for (int index = 0; index < 3; index++) {
        assertThat(group.getNode(index).values).contains("entry 0", "entry 19");
      }
    }
  }

  @Test
  void lastAcknowledgedEntryIsNeverCutOnTheLeaderOrAFollower() throws IOException {
    try (TestGroup group = new TestGroup(root, 2, NO_SNAPSHOTS)) {
      group.commit("acknowledged");
      for (int index = 0; index < 2; index++) {
        group.stop(index);
      }

      for (int index = 0; index < 2; index++) {
        Path segment = getLastSegment(getFiles(group, index));
        byte[] content = Files.readAllBytes(segment);
        Arrays.fill(content, content.length - 8, content.length, (byte) 0);
        Files.write(segment, content);
        TestGroup.Node restarted = group.start(index, false);

        waitUntil(restarted.fatalError::isDone);
        assertThat(restarted.fatalError.join()).isInstanceOf(DamagedDataException.class);
      }
    }
  }

  @Test
  void formerLeaderRestartsAfterItsUncommittedEntriesWereReplaced() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      group.commit("first");
      int leader = group.waitForLeader();
      List<Integer> followers = List.of((leader + 1) % 3, (leader + 2) % 3);
      for (int follower : followers) {
        group.stop(follower);
      }
      List<AtomicBoolean> failures =
          IntStream.range(0, 50).mapToObj(_ -> group.getNode(leader).append("lost")).toList();
      waitUntil(() -> failures.stream().allMatch(AtomicBoolean::get));
      TestGroup.Node stopped = group.getNode(leader);
      group.stop(leader);
      stopped.values.clear();
      CommittedLog.replayDirectory(group.getDirectory(leader), stopped);
      assertThat(stopped.values).as("what a salvage reads").containsOnly("first");
      for (int follower : followers) {
        group.start(follower, true);
      }
      group.commit("second");
      group.start(leader, false);
      group.waitUntilAllApplied("second");
      group.stop(leader);

      group.start(leader, false);

      group.waitUntilAllApplied("second");
      assertThat(group.getNode(leader).values).doesNotContain("lost");
    }
  }

  @Test
  void missingTermFileIsDamage() throws IOException {
    GroupFiles files;
    try (TestGroup group = new TestGroup(root, 1, NO_SNAPSHOTS)) {
      files = getFiles(group, group.waitForLeader());
      group.commit("first");
      group.waitUntilAllApplied("first");
    }
    Files.delete(files.getTermFile());

    assertThatThrownBy(() -> GroupStorage.open(files, _ -> {}))
        .hasMessageContaining("raft-meta is missing")
        .matches(DiskFailures::isDamage);
  }

  @Test
  void memberStopsWhenItCannotSaveItsTerm() throws IOException {
    try (TestGroup group = new TestGroup(root, 3, NO_SNAPSHOTS)) {
      int leader = group.waitForLeader();
      int follower = (leader + 1) % 3;
      // The rename of the new file over a directory fails, as a failed sync before it would.
      Path termFile = getFiles(group, follower).getTermFile();
      Files.delete(termFile);
      Files.createDirectories(termFile.resolve("obstacle"));

      group.stop(leader);

      waitUntil(group.getNode(follower).fatalError::isDone);
      assertThat(DiskFailures.isFailedWrite(group.getNode(follower).fatalError.join())).isTrue();
    }
  }

  /** Leaves the first half of the next write of each kind of file. */
  private static void tearEveryFile(Path directory, GroupFiles files) throws IOException {
    Path segment = getLastSegment(files);
    byte[] entries = Files.readAllBytes(segment);
    Files.write(segment, Arrays.copyOf(Arrays.copyOfRange(entries, 8, 20), 1024), APPEND);
    Path snapshot = files.findSnapshot().orElseThrow().path();
    for (Path file :
        List.of(
            directory.resolve("identity"),
            files.getBoundsFile(),
            files.getTermFile(),
            files.getVotersFile())) {
      copyFirstHalf(file, Path.of(file + ".tmp"));
    }
    copyFirstHalf(snapshot, snapshot.resolveSibling("snapshot.9_999.tmp"));
    Files.writeString(Path.of(snapshot + ".md5"), "0123");
    Files.writeString(Path.of(snapshot + ".md5.tmp"), "01");
    Path received = files.getReceivedSnapshotDirectory().resolve("snapshot-1");
    copyFirstHalf(snapshot, Files.createDirectories(received).resolve("snapshot.9_999"));
  }

  private static void copyFirstHalf(Path source, Path target) throws IOException {
    byte[] content = Files.readAllBytes(source);
    Files.write(target, Arrays.copyOf(content, content.length / 2));
  }

  private static Path getLastSegment(GroupFiles files) throws IOException {
    return SegmentFile.listSegments(files.getLogDirectory()).getLast().path();
  }

  private static GroupFiles getFiles(TestGroup group, int index) throws IOException {
    return new GroupFiles(
        DirectorySync.listDirectory(group.getDirectory(index).resolve("raft")).getFirst());
  }
}
