package dev.genlock.launcher.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Identifies a node's process across invocations of the launcher.
 *
 * <p>The file holds the pid and a random marker that is also on the process's command line. A
 * process that reuses the pid lacks the marker, so it is never taken for the node.
 */
final class PidFile {
  private static final String MARKER_PREFIX = "-Dgenlock.launch=";

  private PidFile() {}

  /** Returns a JVM option that is unique to one launch. */
  static String createMarker() {
    return MARKER_PREFIX + UUID.randomUUID();
  }

  static void write(Path file, long pid, String marker) throws IOException {
    Files.createDirectories(file.getParent());
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporaryFile, List.of(Long.toString(pid), marker));
    Files.move(temporaryFile, file, ATOMIC_MOVE);
  }

  static Optional<ProcessHandle> findProcess(Path file) {
    List<String> lines;
    try {
      lines = Files.readAllLines(file);
    } catch (NoSuchFileException neverStarted) {
      return Optional.empty();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
    if (lines.size() != 2
        || !lines.get(0).matches("[0-9]{1,10}")
        || !lines.get(1).startsWith(MARKER_PREFIX)) {
      return Optional.empty();
    }
    return ProcessHandle.of(Long.parseLong(lines.get(0)))
        .filter(process -> process.info().commandLine().orElse("").contains(lines.get(1)));
  }
}
