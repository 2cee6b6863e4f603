package dev.genlock.registry.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.protocol.process.LogBounds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Recovers files that Ratis's own writer produced, without starting a server. */
class StorageRecoveryTest {
  private static final int PREALLOCATED_BYTES = 512;

  private GroupFiles files;

  @BeforeEach
  void createDirectories(@TempDir Path directory) throws IOException {
    files = new GroupFiles(directory);
    Files.createDirectory(files.getLogDirectory());
    Files.createDirectory(files.getSnapshotDirectory());
  }

  @Test
  void cutsEveryTornFormOfUnacknowledgedEntries() throws IOException {
    byte[] acknowledged = Files.readAllBytes(writeSegment("log_inprogress_0", 0, 2));
    Path segment = writeSegment("log_inprogress_0", 0, 3);
    byte[] complete = Files.readAllBytes(segment);

    for (int length = acknowledged.length; length < complete.length; length++) {
      byte[] prefix = Arrays.copyOf(complete, length);
      byte[] suffixOnly = Arrays.copyOf(complete, PREALLOCATED_BYTES);
      Arrays.fill(suffixOnly, acknowledged.length, length + 1, (byte) 0);
      for (byte[] torn : List.of(prefix, Arrays.copyOf(prefix, PREALLOCATED_BYTES), suffixOnly)) {
        Files.write(segment, torn);

        assertThat(recoverStorage(2)).isEqualTo(2);
        assertThat(segment).hasBinaryContent(acknowledged);
      }
    }
  }

  @Test
  void keepsCompleteEntriesThatTheBoundsDoNotCover() throws IOException {
    writeSegment("log_inprogress_0", 0, 3);

    assertThat(recoverStorage(1)).isEqualTo(3);
  }

  @Test
  void deletesASegmentWithATornHeaderOrFirstEntry() throws IOException {
    writeSegment("log_0-1", 0, 2);
    Path segment = writeSegment("log_inprogress_2", 2, 1);
    byte[] complete = Files.readAllBytes(segment);

    for (int length = 0; length < complete.length; length++) {
      Files.write(segment, Arrays.copyOf(Arrays.copyOf(complete, length), 4 * length));

      assertThat(recoverStorage(2)).isEqualTo(2);
      assertThat(segment).doesNotExist();
    }
  }

  @Test
  void reportsEveryDamageToAcknowledgedEntriesAndKeepsTheFile() throws IOException {
    for (Path segment :
        List.of(writeSegment("log_0-1", 0, 2), writeSegment("log_inprogress_2", 2, 2)).reversed()) {
      byte[] intact = Files.readAllBytes(segment);
      for (int offset = 0; offset < intact.length; offset++) {
        byte[] flipped = intact.clone();
        flipped[offset] ^= (byte) (1 << offset % 8);
        byte[] prefix = Arrays.copyOf(intact, offset);
        for (byte[] damaged : List.of(flipped, prefix, Arrays.copyOf(prefix, PREALLOCATED_BYTES))) {
          Files.write(segment, damaged);

          assertThatThrownBy(() -> recoverStorage(4)).isInstanceOf(DamagedDataException.class);
          assertThat(segment).hasBinaryContent(damaged);
        }
      }
      Files.delete(segment);
      assertThatThrownBy(() -> recoverStorage(4)).isInstanceOf(DamagedDataException.class);
      Files.write(segment, intact);
    }
    assertThat(recoverStorage(4)).isEqualTo(4);
  }

  @Test
  void withoutBoundsOpensAnIntactLogAndReportsAnInvalidEntry() throws IOException {
    Path segment = writeSegment("log_inprogress_0", 0, 3);
    assertThat(StorageRecovery.recoverStorage(files, OptionalLong.empty())).isEqualTo(3);

    byte[] content = Files.readAllBytes(segment);
    content[content.length - 1] ^= 1;
    Files.write(segment, content);

    assertThatThrownBy(() -> GroupStorage.open(files, _ -> {}))
        .isInstanceOf(DamagedDataException.class);
  }

  @Test
  void finishesAnInterruptedTruncation() throws IOException {
    Files.createFile(files.getTermFile());
    writeSegment("log_0-5", 0, 6);
    try (GroupStorage storage = GroupStorage.open(files, _ -> {})) {
      storage.recordTruncation(2);
    }
    writeSegment("log_0-5", 0, 2);

    GroupStorage.open(files, _ -> {}).close();

    assertThat(files.getLogDirectory().toFile().list())
        .containsExactlyInAnyOrder("log_0-1", "raft-meta");
  }

  @Test
  void opensEveryTornFormOfTheBounds() throws IOException {
    Files.createFile(files.getTermFile());
    writeSegment("log_inprogress_0", 0, 3);
    for (int length : List.of(15, 16, 26, 512, 527, 528, 538)) {
      byte[] torn = LogBounds.encodeFile(1, 0, 2);
      System.arraycopy(LogBounds.encodeFile(1, 0, 3), 0, torn, 0, length);
      Files.write(files.getBoundsFile(), torn);

      GroupStorage.open(files, _ -> {}).close();

      assertThat(files.getBoundsFile()).hasBinaryContent(LogBounds.encodeFile(1, 0, 3));
    }
  }

  @Test
  void undoesAnInterruptedInstallationOfASnapshot() throws IOException {
    writeSegment("log_inprogress_8", 8, 2);
    Files.createFile(files.getSnapshotDirectory().resolve("snapshot.1_7"));
    Files.createFile(files.getSnapshotDirectory().resolve("snapshot.1_9.tmp"));
    Files.move(files.getSnapshotDirectory(), files.directory().resolve("sm.tmp20270101_000000"));
    Files.createDirectories(files.getReceivedSnapshotDirectory().resolve("snapshot-1"));

    assertThat(recoverStorage(10)).isEqualTo(10);
    assertThat(files.getSnapshotDirectory().toFile().list()).containsExactly("snapshot.1_7");
    assertThat(files.directory().toFile().list()).containsExactlyInAnyOrder("current", "sm");
  }

  @Test
  void finishesThePurgeAfterAnInstalledSnapshot() throws IOException {
    writeSegment("log_inprogress_0", 0, 2);
    Files.createFile(files.getSnapshotDirectory().resolve("snapshot.1_50"));

    assertThat(recoverStorage(2)).isEqualTo(51);
    assertThat(files.getLogDirectory()).isEmptyDirectory();
  }

  /** After a failed sync, only pages that are written again reach the disk. */
  @Test
  void rewritesTheLastSegmentAndThenSyncsIt(@TempDir Path output) throws IOException {
    Path segment = writeSegment("log_inprogress_0", 0, 3);
    Path dump = output.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileWrite").withoutThreshold();
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      recoverStorage(1);
      recording.dump(dump);
    }

    assertThat(RecordingFile.readAllEvents(dump))
        .filteredOn(event -> segment.toString().equals(event.getString("path")))
        .map(
            event ->
                event.hasField("bytesWritten") ? "write " + event.getLong("bytesWritten") : "sync")
        .startsWith("write " + Files.size(segment), "sync");
  }

  private long recoverStorage(long acknowledgedCount) throws IOException {
    return StorageRecovery.recoverStorage(files, OptionalLong.of(acknowledgedCount));
  }

  private Path writeSegment(String name, long startIndex, int entryCount) throws IOException {
    Path file = files.getLogDirectory().resolve(name);
    try (var output =
        new SegmentedRaftLogOutputStream(
            file.toFile(), false, 1 << 20, PREALLOCATED_BYTES, ByteBuffer.allocateDirect(1024))) {
      for (long index = startIndex; index < startIndex + entryCount; index++) {
        output.write(
            LogEntryProto.newBuilder()
                .setTerm(1)
                .setIndex(index)
                .setStateMachineLogEntry(
                    StateMachineLogEntryProto.newBuilder()
                        .setLogData(ByteString.copyFromUtf8("entry " + index)))
                .build());
      }
    }
    return file;
  }
}
