package dev.genlock.registry.ratis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the renames and new files in one directory durable, which Ratis omits. It skips the system
 * call while the directory is unchanged. Thread-safe.
 */
final class DirectorySync {
  /** Changes this close together may share one modification time. */
  private static final long TIMESTAMP_GRANULARITY_NANOS = 2_000_000_000L;

  private final Path directory;
  private @Nullable FileTime modifiedTime;
  private long firstSeenNanos;
  private boolean clean;
  private long syncCount;

  DirectorySync(Path directory) {
    this.directory = directory;
  }

  /** Flushes a file, or the entries of a directory, to disk. */
  static void force(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Replaces {@code file} atomically and durably. */
  static void writeFile(Path file, byte[] content) throws IOException {
    writeFile(file, file.resolveSibling(file.getFileName() + ".tmp"), content);
  }

  static void writeFile(Path file, Path temporaryFile, byte[] content) throws IOException {
    Files.write(temporaryFile, content);
    force(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    force(Objects.requireNonNull(file.toAbsolutePath().getParent()));
  }

  /** Returns the entries of {@code directory} by name, or none if it is no directory. */
  static List<Path> listDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }

  synchronized void syncIfChanged() {
    try {
      FileTime currentTime = Files.getLastModifiedTime(directory);
      if (!currentTime.equals(modifiedTime)) {
        modifiedTime = currentTime;
        firstSeenNanos = System.nanoTime();
        clean = false;
      }
      if (!clean) {
        boolean settled = System.nanoTime() - firstSeenNanos > TIMESTAMP_GRANULARITY_NANOS;
        force(directory);
        syncCount++;
        clean = settled;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync directory " + directory, e);
    }
  }

  synchronized long getSyncCount() {
    return syncCount;
  }
}
