package dev.genlock.store.disk;

import static dev.genlock.store.disk.DiskFixture.listFiles;
import static dev.genlock.store.disk.DiskFixture.recoverState;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The torn last write of each kind of file. {@link DiskDamageTest} covers the log's tail. */
class TornFileTest {
  @TempDir Path directory;

  @Test
  void tornCreationStartsEmpty() throws IOException {
    Path created = Files.createDirectory(directory.resolve("data.new"));
    for (String name : List.of("bounds", "bounds.tmp", "identity", "identity.tmp")) {
      Files.writeString(created.resolve(name), "genlock-st");
    }

    assertThat(recoverState(directory)).isEmpty();
    assertThat(created).doesNotExist();
  }

  @Test
  void tornIdentityKeepsThePreviousOne() throws IOException {
    String diskId;
    try (DiskFixture fixture = new DiskFixture(directory)) {
      diskId = fixture.disk.getDiskId();
    }
    Files.writeString(directory.resolve("data/identity.tmp"), "genlock-st" + "\0".repeat(500));

    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.disk.saveClusterId("cluster");
    }

    try (DiskFixture fixture = new DiskFixture(directory)) {
      assertThat(fixture.disk.getDiskId()).isEqualTo(diskId);
      assertThat(fixture.disk.getClusterId()).isEqualTo("cluster");
    }
  }

  @Test
  void tornBoundsLoseNoEntry() throws IOException {
    Path file = directory.resolve("data/bounds");
    byte[] previous;
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.appendEntry(1, 1, "a");
      previous = Files.readAllBytes(file);
      fixture.appendEntry(1, 2, "b");
    }
    byte[] next = Files.readAllBytes(file);

    for (int length : List.of(15, 16, 26, 512, 527, 528, 538)) {
      byte[] torn = previous.clone();
      System.arraycopy(next, 0, torn, 0, length);
      Files.write(file, torn);
      assertThat(recoverState(directory)).isEqualTo(Map.of(1, List.of("1 a", "2 b")));
    }
  }

  @Test
  void tornCheckpointIsDeletedAndThePreviousOneUsed() throws IOException {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.writeCheckpoint(1, 5, "h", "chunk");
    }
    byte[] content = Files.readAllBytes(listFiles(directory, ".checkpoint").getLast());
    Path next = directory.resolve("data/0000000000000002.checkpoint");

    for (int length = 0; length <= content.length; length += 7) {
      Files.write(next, Arrays.copyOf(content, length));
      assertThat(recoverState(directory))
          .isEqualTo(Map.of(1, List.of("checkpoint 5 h", "chunk chunk")));
      assertThat(next).doesNotExist();
    }
  }

  @Test
  void moveThatIsTornAnywhereKeepsEveryEntry() throws IOException {
    Path boundsFile = directory.resolve("data/bounds");
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.appendEntry(1, 1, "a");
      fixture.appendEntry(1, 2, "b");
    }
    byte[] bounds = Files.readAllBytes(boundsFile);
    Path firstSegment = listFiles(directory, ".log").getFirst();
    byte[] firstContent = Files.readAllBytes(firstSegment);
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.disk.moveEntries(
          1, 1, List.of(DiskFixture.encodeText("a"), DiskFixture.encodeText("b")));
    }
    List<Path> segments = listFiles(directory, ".log");
    assertThat(recoverState(directory)).isEqualTo(Map.of(1, List.of("1 a", "2 b")));
    byte[] content = Files.readAllBytes(segments.getLast());
    for (int length = 0; length <= content.length; length++) {
      for (Path segment : listFiles(directory, ".log")) {
        Files.delete(segment);
      }
      Files.write(firstSegment, firstContent);
      Files.write(segments.getLast(), Arrays.copyOf(content, length));
      Files.write(boundsFile, bounds);
      assertThat(recoverState(directory)).isEqualTo(Map.of(1, List.of("1 a", "2 b")));
    }
  }

  @Test
  void oldRecordsOfAReusedOrHalfDeletedSpareNeverReturn() throws IOException {
    try (DiskFixture fixture = new DiskFixture(directory)) {
      fixture.appendEntry(1, 1, "a");
      fixture.appendEntry(1, 2, "b");
    }
    byte[] old = Files.readAllBytes(listFiles(directory, ".log").getLast());
    // One spare had been renamed to the next segment, and another was being shrunk.
    Files.write(directory.resolve("data/%016x.log".formatted(old.length)), old);
    Files.write(directory.resolve("data/0000000000000000.spare"), Arrays.copyOf(old, 40));

    try (DiskFixture fixture = new DiskFixture(directory)) {
      assertThat(fixture.recovered).isEqualTo(Map.of(1, List.of("1 a", "2 b")));
      fixture.appendEntry(1, 3, "c");
    }

    assertThat(recoverState(directory)).isEqualTo(Map.of(1, List.of("1 a", "2 b", "3 c")));
  }
}
