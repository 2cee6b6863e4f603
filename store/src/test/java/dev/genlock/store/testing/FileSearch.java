package dev.genlock.store.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Searches the bytes of a directory tree. */
public final class FileSearch {
  private FileSearch() {}

  /** Returns the files that contain {@code text}. It repeats a search that a deletion disturbs. */
  public static List<Path> findFiles(Path directory, String text) {
    try (Stream<Path> paths = Files.walk(directory)) {
      List<Path> files = new ArrayList<>();
      for (Path file : paths.filter(path -> !Files.isDirectory(path)).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          files.add(file);
        }
      }
      return files;
    } catch (IOException | UncheckedIOException e) {
      if (Files.exists(directory)
          && (e instanceof NoSuchFileException || e.getCause() instanceof NoSuchFileException)) {
        return findFiles(directory, text);
      }
      throw new AssertionError(e);
    }
  }
}
