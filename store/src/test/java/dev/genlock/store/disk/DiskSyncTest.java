package dev.genlock.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import jdk.jfr.Event;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No restart can show a missing sync, so this observes the file calls with Flight Recorder. */
class DiskSyncTest {
  @TempDir Path directory;

  private static final class Acknowledgement extends Event {}

  @Test
  void reportsDurabilityOnlyAfterEveryWrittenFileIsSynced() throws IOException {
    Path dump = directory.resolve("events.jfr");
    try (DiskFixture fixture = new DiskFixture(directory.resolve("disk"));
        Recording recording = new Recording()) {
      recording.enable("jdk.FileWrite").withoutThreshold();
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.enable(Acknowledgement.class);
      recording.start();
      for (int index = 1; index <= 20; index++) {
        fixture.appendEntry(1, index, "entry".repeat(50));
        new Acknowledgement().commit();
      }
      fixture.writeCheckpoint(1, 20, "header", "chunk");
      new Acknowledgement().commit();
      recording.dump(dump);
    }
    List<RecordedEvent> events = new ArrayList<>(RecordingFile.readAllEvents(dump));
    events.sort(Comparator.comparing(RecordedEvent::getEndTime));
    Set<String> unsyncedPaths = new HashSet<>();
    int writeCount = 0;
    int acknowledgementCount = 0;
    for (RecordedEvent event : events) {
      String type = event.getEventType().getName();
      if (type.equals(Acknowledgement.class.getName())) {
        assertThat(writeCount).as("writes before an acknowledgement").isPositive();
        assertThat(unsyncedPaths).isEmpty();
        writeCount = 0;
        acknowledgementCount++;
      } else if (type.equals("jdk.FileForce")) {
        unsyncedPaths.remove(event.getString("path"));
      } else if (holdsRecords(event.getString("path"))) {
        unsyncedPaths.add(event.getString("path"));
        writeCount++;
      }
    }
    assertThat(acknowledgementCount).isEqualTo(21);
  }

  /** After a failed sync, only pages that are written again reach the disk. */
  @Test
  void recoveryRewritesTheUnsyncedTailBeforeItSyncs() throws IOException {
    Path disk = directory.resolve("disk");
    Path bounds = disk.resolve("data/bounds");
    byte[] boundsBeforeFailure;
    try (DiskFixture fixture = new DiskFixture(disk)) {
      fixture.appendEntry(1, 1, "synced");
      boundsBeforeFailure = Files.readAllBytes(bounds);
      fixture.appendEntry(1, 2, "b");
      fixture.appendEntry(2, 1, "c");
    }
    Files.write(bounds, boundsBeforeFailure);
    Path segment = DiskFixture.listFiles(disk, ".log").getLast();
    byte[] content = Files.readAllBytes(segment);
    Path dump = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileWrite").withoutThreshold();
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      DiskFixture.recoverState(disk);
      recording.dump(dump);
    }

    assertThat(
            RecordingFile.readAllEvents(dump).stream()
                .sorted(Comparator.comparing(RecordedEvent::getEndTime)))
        .filteredOn(event -> segment.toString().equals(event.getString("path")))
        .map(
            event ->
                event.hasField("bytesWritten") ? "write " + event.getLong("bytesWritten") : "sync")
        .containsExactly("write " + 2 * (DiskRecord.HEADER_SIZE + 1), "sync");
    assertThat(segment).hasBinaryContent(content);
  }

  private boolean holdsRecords(String path) {
    return path != null
        && path.startsWith(directory.toString())
        && (path.endsWith(".log") || path.endsWith(".checkpoint"));
  }
}
