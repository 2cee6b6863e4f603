package dev.genlock.store.disk;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** File operations that survive a power loss once they return, unless stated otherwise. */
final class DurableFiles {
  /** Small syncs keep the log's sync from queueing behind one large writeback. */
  static final long SYNC_INTERVAL_BYTES = 1 << 20;

  private static final long DELETION_STEP_BYTES = 2 << 20;

  private DurableFiles() {}

  /** Syncs a file or a directory. */
  static void syncPath(Path path) {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    } catch (IOException e) {
      throw DiskException.forScratchFile(path, e);
    }
  }

  /** Syncs {@code paths} concurrently, so that the device can serve them with one flush. */
  static void syncPaths(List<Path> paths) {
    if (paths.size() <= 1) {
      paths.forEach(DurableFiles::syncPath);
      return;
    }
    try (var threads =
        Executors.newThreadPerTaskExecutor(DiskStorage.createThreadFactory("sync"))) {
      CompletableFuture.allOf(
              paths.stream()
                  .map(path -> CompletableFuture.runAsync(() -> syncPath(path), threads))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof DiskException failure ? failure : e;
    }
  }

  static void createDirectories(Path directory) {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent == null || Files.isDirectory(directory)) {
      return;
    }
    createDirectories(parent);
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw DiskException.forScratchFile(directory, e);
    }
    syncPath(parent);
  }

  /** Creates or replaces a file atomically. */
  static void replaceFile(Path file, byte[] content) {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try {
      Files.write(temporaryFile, content);
    } catch (IOException e) {
      throw DiskException.forScratchFile(temporaryFile, e);
    }
    syncPath(temporaryFile);
    renamePath(temporaryFile, file);
  }

  /** Creates {@code target} and syncs its content, but not its directory entry. */
  static void copyFile(Path source, Path target) {
    try (FileChannel input = FileChannel.open(source);
        FileChannel output =
            FileChannel.open(target, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      while (input.transferTo(output.position(), SYNC_INTERVAL_BYTES, output) > 0) {
        output.force(false);
      }
    } catch (IOException e) {
      throw DiskException.forScratchFile(target, e);
    }
  }

  /** Renames {@code source} within its file system, and syncs the directory of {@code target}. */
  static void renamePath(Path source, Path target) {
    try {
      Files.move(source, target, ATOMIC_MOVE);
    } catch (IOException e) {
      throw DiskException.forScratchFile(source, e);
    }
    syncPath(target.toAbsolutePath().resolveSibling("."));
  }

  /** As {@link #renamePath}, but returns false if {@code source} does not exist. */
  static boolean renameIfExists(Path source, Path target) {
    try {
      renamePath(source, target);
      return true;
    } catch (DiskException e) {
      if (e.getCause() instanceof NoSuchFileException) {
        return false;
      }
      throw e;
    }
  }

  /**
   * Deletes the unreferenced {@code file}. The deletion is not synced, because recovery repeats it
   * after a power loss. The file is truncated by {@link #DELETION_STEP_BYTES} at a time, because a
   * device that discards freed blocks delays the log's syncs meanwhile.
   */
  static void deleteFile(Path file) {
    try {
      if (Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          while (channel.size() > DELETION_STEP_BYTES) {
            channel.truncate(channel.size() - DELETION_STEP_BYTES);
          }
        }
      }
      Files.deleteIfExists(file);
    } catch (NoSuchFileException _) {
      // An operator has deleted it meanwhile.
    } catch (IOException e) {
      throw DiskException.forScratchFile(file, e);
    }
  }

  /** Deletes a directory, if it exists, and all that it holds. Links are not followed. */
  static void deleteTree(Path path) {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      listFiles(path).forEach(DurableFiles::deleteTree);
    }
    deleteFile(path);
  }

  static List<Path> listFiles(Path directory) {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    } catch (IOException e) {
      throw DiskException.forScratchFile(directory, e);
    }
  }

  static byte[] readFile(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw DiskException.forReadError(file, e);
    }
  }
}
