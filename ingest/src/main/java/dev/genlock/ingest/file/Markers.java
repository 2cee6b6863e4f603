package dev.genlock.ingest.file;

import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NotDirectoryException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the marker files of jobs and tables with one listing per directory. A user need not be
 * allowed to list the directories above the data files.
 */
final class Markers {
  private final Map<DataLocation, Optional<List<FileEntry>>> childrenByDirectory = new HashMap<>();

  /** Returns no entries if {@code directory} may not be listed. */
  List<FileEntry> listChildren(DataLocation directory) throws IOException {
    return findChildren(directory).orElse(List.of());
  }

  /** Returns the entry {@code name} of {@code directory}, or null if it is missing or hidden. */
  @Nullable FileEntry findChild(DataLocation directory, String name) throws IOException {
    Optional<List<FileEntry>> children = findChildren(directory);
    if (children.isPresent()) {
      return children.get().stream()
          .filter(child -> child.getName().equals(name))
          .findAny()
          .orElse(null);
    }
    try {
      return directory.resolve(name).findEntry();
    } catch (AccessDeniedException e) {
      return null;
    }
  }

  private Optional<List<FileEntry>> findChildren(DataLocation directory) throws IOException {
    Optional<List<FileEntry>> children = childrenByDirectory.get(directory);
    if (children == null) {
      try {
        children = Optional.of(directory.listChildren());
      } catch (NotDirectoryException e) {
        children = Optional.of(List.of());
      } catch (AccessDeniedException e) {
        children = Optional.empty();
      }
      childrenByDirectory.put(directory, children);
    }
    return children;
  }
}
