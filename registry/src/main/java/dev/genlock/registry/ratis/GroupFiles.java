package dev.genlock.registry.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;

/** The names of the files in the directory of one Ratis group. */
record GroupFiles(Path directory) {
  /** A snapshot of the entries up to {@code index}. */
  record Snapshot(Path path, long index) {}

  Path getLogDirectory() {
    return directory.resolve(RaftStorageDirectory.CURRENT_DIR_NAME);
  }

  Path getSnapshotDirectory() {
    return directory.resolve(RaftStorageDirectory.STATE_MACHINE_DIR_NAME);
  }

  /** Returns where Ratis collects the chunks of a snapshot from the leader. */
  Path getReceivedSnapshotDirectory() {
    return directory.resolve(RaftStorageDirectory.TMP_DIR_NAME);
  }

  /** Returns the file of the current term and vote. */
  Path getTermFile() {
    return getLogDirectory().resolve("raft-meta");
  }

  Path getVotersFile() {
    return getLogDirectory().resolve("raft-meta.conf");
  }

  Path getLockFile() {
    return directory.resolve("in_use.lock");
  }

  /** Returns the one file that is not Ratis's. */
  Path getBoundsFile() {
    return directory.resolve("bounds");
  }

  /** Returns the former snapshot directories, the oldest first. Their names end with a time. */
  List<Path> listReplacedSnapshotDirectories() throws IOException {
    String prefix = RaftStorageDirectory.STATE_MACHINE_DIR_NAME + ".tmp";
    return DirectorySync.listDirectory(directory).stream()
        .filter(path -> path.getFileName().toString().startsWith(prefix))
        .toList();
  }

  /** Returns the existing directories whose entries the node needs, up to its data directory. */
  List<Path> listDirectories() {
    return Stream.of(
            getLogDirectory(),
            getSnapshotDirectory(),
            directory,
            directory.resolve(".."),
            directory.resolve("../.."))
        .filter(Files::isDirectory)
        .toList();
  }

  List<Snapshot> listSnapshots() throws IOException {
    List<Snapshot> snapshots = new ArrayList<>();
    for (Path path : DirectorySync.listDirectory(getSnapshotDirectory())) {
      Matcher name = SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(path.toFile().getName());
      if (name.matches()) {
        snapshots.add(new Snapshot(path, Long.parseLong(name.group(2))));
      }
    }
    return snapshots;
  }

  /** Returns the newest snapshot. */
  Optional<Snapshot> findSnapshot() throws IOException {
    return listSnapshots().stream().max(Comparator.comparingLong(Snapshot::index));
  }
}
