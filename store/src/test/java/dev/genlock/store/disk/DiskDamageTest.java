package dev.genlock.store.disk;

import static dev.genlock.store.disk.DiskFixture.encodeText;
import static dev.genlock.store.disk.DiskFixture.listFiles;
import static dev.genlock.store.disk.DiskFixture.recoverState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class DiskDamageTest {
  @TempDir Path directory;

  @Test
  void everyDamagedByteOfSyncedDataIsReported() throws IOException {
    writeHistory();
    for (Path file : listFiles(directory, "")) {
      byte[] original = Files.readAllBytes(file);
      for (int offset = 0; offset < original.length && !file.endsWith("bounds"); offset++) {
        byte[] damaged = original.clone();
        damaged[offset] ^= (byte) (1 << offset % 8);
        Files.write(file, damaged);
        assertCorruptionOf(file);
      }
      Files.write(file, original);
    }
    assertThat(recoverState(directory).get(1)).hasSize(18);
  }

  @Test
  void everyTruncationAndDeletionOfSyncedDataIsReported() throws IOException {
    writeHistory();
    for (Path file : listFiles(directory, "")) {
      byte[] original = Files.readAllBytes(file);
      for (int length = 0; length < original.length; length++) {
        Files.write(file, Arrays.copyOf(original, length));
        assertCorruptionOf(file);
      }
      Files.delete(file);
      assertCorruptionOf(file);
      Files.write(file, original);
    }
    assertThat(recoverState(directory).get(1)).hasSize(18);
  }

  @Test
  void boundsSurviveOneDamagedSectorButNotTwo() throws IOException {
    writeHistory();
    Path file = directory.resolve("data/bounds");
    byte[] content = Files.readAllBytes(file);
    content[9] ^= 1;
    content[512 + 9] ^= 1;
    Files.write(file, content);
    assertCorruptionOf(file);
    content[9] ^= 1;
    Files.write(file, content);
    assertThat(recoverState(directory).get(1)).hasSize(18);
  }

  @Test
  void validFileInPlaceOfAnotherIsReported() throws IOException {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.writeCheckpoint(1, 5, "h", "old");
      byte[] old = Files.readAllBytes(listFiles(directory, ".checkpoint").getLast());
      fixture.writeCheckpoint(1, 5, "h", "new");
      Files.write(listFiles(directory, ".checkpoint").getLast(), old);
    }
    assertCorruptionOf(listFiles(directory, ".checkpoint").getLast());
  }

  @Test
  void tornUnsyncedTailRecoversAPrefixAndAcceptsAppends() throws IOException {
    int recordSize = DiskRecord.HEADER_SIZE + 1;
    for (int tailLength = 0; tailLength <= 2 * recordSize; tailLength += 2) {
      Path copy = directory.resolve("length-" + tailLength);
      byte[] oldBounds;
      try (DiskFixture fixture = new DiskFixture(copy)) {
        fixture.appendEntry(1, 1, "a");
        oldBounds = Files.readAllBytes(copy.resolve("data/bounds"));
        fixture.disk.append(1, 2, encodeText("b"), () -> {});
        fixture.disk.append(1, 3, encodeText("c"), () -> {});
      }
      Files.write(copy.resolve("data/bounds"), oldBounds);
      Path segment = listFiles(copy, ".log").getLast();
      byte[] content = Files.readAllBytes(segment);
      if (tailLength % 4 == 0) {
        content = Arrays.copyOf(content, recordSize + tailLength);
      } else {
        // The disk saved a later sector but not an earlier one.
        content[recordSize + Math.min(tailLength, 2 * recordSize - 1)] ^= 1;
      }
      Files.write(segment, content);
      int entryCount = 1 + tailLength / recordSize;
      try (DiskFixture fixture = new DiskFixture(copy)) {
        assertThat(fixture.recovered)
            .isEqualTo(Map.of(1, List.of("1 a", "2 b", "3 c").subList(0, entryCount)));
        fixture.appendEntry(1, entryCount + 1, "z");
      }
      assertThat(recoverState(copy).get(1)).hasSize(entryCount + 1).endsWith(entryCount + 1 + " z");
    }
  }

  @Test
  void damageFoundByAReadStopsTheDisk() throws IOException {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.appendEntry(1, 1, "a");
      Path segment = listFiles(directory, ".log").getLast();
      Files.write(segment, new byte[26]);
      fixture.disk.readEntries(1, 1, 1, 100, _ -> fail("returned damaged entries"));
      fixture.runUntil(() -> !fixture.failures.isEmpty());
      assertThat(fixture.failures.getFirst().isCorruption()).isTrue();
      assertThat(fixture.failures.getFirst()).hasMessageContaining(segment.toString());
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void fullDiskIsReportedAndAcknowledgesNothing() throws IOException {
    Path nextSegment = directory.resolve("data/0000000000001000.log");
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.appendEntry(1, 1, "x".repeat(0x1000 - DiskRecord.HEADER_SIZE));
      Files.createSymbolicLink(nextSegment, Path.of("/dev/full"));
      fixture.disk.append(1, 2, encodeText("b"), () -> fail("acknowledged on a full disk"));
      fixture.runUntil(() -> !fixture.failures.isEmpty());
      assertThat(fixture.failures.getFirst().isCorruption()).isFalse();
      assertThat(fixture.failures.getFirst()).hasMessageContaining(nextSegment.toString());
    }
    Files.delete(nextSegment);
    assertThat(recoverState(directory).get(1)).hasSize(1);
  }

  @Test
  void unknownFormatVersionIsRefusedButIsNoCorruption() throws IOException {
    writeHistory();
    String body = "genlock-store-format=2\nfield=value\n";
    Files.writeString(
        directory.resolve("data/identity"),
        body + "crc32c=%08x\n".formatted(DiskRecord.computeChecksum(encodeText(body))));
    assertThatThrownBy(() -> recoverState(directory))
        .isInstanceOfSatisfying(DiskException.class, e -> assertThat(e.isCorruption()).isFalse())
        .hasMessageContaining("version 2");
  }

  /** Leaves one checkpoint and three segments. */
  private void writeHistory() throws IOException {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.writeCheckpoint(1, 5, "h", "chunk");
      for (int index = 6; index < 22; index++) {
        fixture.appendEntry(1, index, "e" + index);
      }
    }
    assertThat(listFiles(directory, ".log")).hasSize(3);
  }

  private void assertCorruptionOf(Path file) {
    assertThatThrownBy(() -> recoverState(directory))
        .isInstanceOfSatisfying(DiskException.class, e -> assertThat(e.isCorruption()).isTrue())
        .hasMessageContaining(file.toString());
  }

  /** Reading the unmapped first page of this process's memory gives EIO. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void lastingReadErrorIsCorruption(@TempDir Path disk) throws IOException {
    DiskFixture.recoverState(disk);
    Path identity = disk.resolve("data/identity");
    Files.delete(identity);
    Files.createSymbolicLink(identity, Path.of("/proc/self/mem"));

    assertThat(
            Stream.generate(
                    () -> assertThrows(DiskException.class, () -> DiskFixture.recoverState(disk)))
                .limit(5))
        .anyMatch(DiskException::isCorruption);
  }
}
