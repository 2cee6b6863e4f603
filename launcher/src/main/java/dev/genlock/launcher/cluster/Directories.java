package dev.genlock.launcher.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Copies and deletes directory trees that no process is changing. */
public final class Directories {
  private Directories() {}

  /** Returns {@code directory} and everything in it, parents first, in a repeatable order. */
  public static List<Path> listTree(Path directory) {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted().toList();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  public static void deleteTree(Path directory) {
    deletePaths(listTree(directory));
  }

  /** Keeps {@code directory} itself, which may be a mount point. */
  public static void deleteContents(Path directory) {
    List<Path> paths = listTree(directory);
    deletePaths(paths.subList(1, paths.size()));
  }

  public static void copyContents(Path source, Path target) {
    try {
      for (Path path : listTree(source)) {
        Path copy = target.resolve(source.relativize(path));
        if (Files.isDirectory(path)) {
          Files.createDirectories(copy);
        } else {
          Files.copy(path, copy);
        }
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private static void deletePaths(List<Path> parentsFirst) {
    try {
      for (Path path : parentsFirst.reversed()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
