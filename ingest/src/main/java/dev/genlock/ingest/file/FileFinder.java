package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import dev.genlock.location.LocalLocation;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * Expands one file name, directory or glob, following symbolic links. Each entry that it covers is
 * returned, reported as skipped or known to hold no rows; one that cannot be examined is an error.
 */
final class FileFinder {
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[]");

  /** The files that data tools and desktops write beside data. */
  private static final Pattern MARKER_NAME =
      Pattern.compile(
          "_SUCCESS|_(common_)?metadata|\\..*\\.crc|\\.DS_Store|\\._.*|.*_\\$folder\\$|"
              + TransactionMarkers.MARKER_NAME);

  private final List<FileEntry> files = new ArrayList<>();
  private final Set<DataLocation> skippedPaths;
  private final JobOutputs jobOutputs;
  private final Set<DataLocation> visitedDirectories = new HashSet<>();

  private FileFinder(Set<DataLocation> skippedPaths, JobOutputs jobOutputs) {
    this.jobOutputs = jobOutputs;
    this.skippedPaths = skippedPaths;
  }

  /** Returns the files in order of their paths, and adds hidden entries to {@code skippedPaths}. */
  static List<DataLocation> findFiles(
      DataLocation pattern, Set<DataLocation> skippedPaths, JobOutputs jobOutputs)
      throws IOException {
    FileFinder finder = new FileFinder(skippedPaths, jobOutputs);
    try {
      FileEntry entry = pattern.findEntry();
      if (entry != null) {
        finder.addEntry(entry);
      } else {
        finder.expandWildcards(pattern);
      }
    } catch (PatternSyntaxException e) {
      throw invalidArgument(pattern + " is not a valid file name or glob: " + e.getMessage());
    }
    if (finder.files.isEmpty()) {
      throw invalidArgument(pattern + ": no such file");
    }
    return finder.files.stream()
        .map(FileEntry::location)
        .sorted(
            Comparator.comparing(file -> file.toString().getBytes(UTF_8), Arrays::compareUnsigned))
        .toList();
  }

  /** Adds a file, or the files below a directory. */
  private void addEntry(FileEntry entry) throws IOException {
    checkLink(entry);
    if (entry.kind() == FileEntry.Kind.FILE) {
      files.add(entry);
    } else if (!entry.isDirectory()) {
      throw invalidArgument(
          entry.location() + " is not a regular file; write a pipe's output to one");
    } else if (visitedDirectories.add(entry.location().resolveLinks())) {
      for (FileEntry child : listVisibleChildren(entry.location(), _ -> true)) {
        addEntry(child);
      }
    }
  }

  /** Starts just above the first wildcard, since credentials often cover only a key prefix. */
  private void expandWildcards(DataLocation pattern) throws IOException {
    DataLocation base = pattern.getRoot();
    List<String> glob = pattern.listNames();
    while (glob.size() > 1 && !WILDCARD.matcher(glob.getFirst()).find()) {
      base = base.resolve(glob.getFirst());
      glob = glob.subList(1, glob.size());
    }
    FileEntry entry = base.findEntry();
    if (entry != null) {
      expandGlob(entry, glob, Set.of());
    } else {
      // An unfinished job may explain why the directory is missing.
      for (DataLocation parent = base.getParent(); parent != null; parent = parent.getParent()) {
        jobOutputs.checkJobFinished(parent);
      }
    }
  }

  /**
   * Adds what the names in {@code glob} match below {@code base}.
   *
   * @param ancestors the real directories that the current {@code **} has entered
   */
  private void expandGlob(FileEntry base, List<String> glob, Set<DataLocation> ancestors)
      throws IOException {
    if (glob.isEmpty()) {
      addEntry(base);
      return;
    }
    checkLink(base);
    if (!base.isDirectory()) {
      return;
    }
    DataLocation directory = base.location();
    String name = glob.getFirst();
    List<String> remaining = glob.subList(1, glob.size());
    if (name.equals("**")) {
      Set<DataLocation> entered = new HashSet<>(ancestors);
      if (entered.add(directory.resolveLinks())) {
        expandGlob(base, remaining, Set.of());
        for (FileEntry child :
            listVisibleChildren(directory, child -> child.kind() != FileEntry.Kind.FILE)) {
          expandGlob(child, glob, entered);
        }
      }
    } else if (WILDCARD.matcher(name).find()) {
      PathMatcher matcher =
          FileSystems.getDefault().getPathMatcher("glob:" + name.replaceAll("[{}\\\\]", "\\\\$0"));
      Predicate<FileEntry> isMatch = child -> matcher.matches(Path.of(child.getName()));
      for (FileEntry child :
          isHidden(name)
              ? listChildren(directory, isMatch)
              : listVisibleChildren(directory, isMatch)) {
        expandGlob(child, remaining, Set.of());
      }
    } else {
      FileEntry child = directory.resolve(name).findEntry();
      if (child != null) {
        expandGlob(child, remaining, Set.of());
      } else {
        jobOutputs.checkJobFinished(directory);
      }
    }
  }

  private List<FileEntry> listVisibleChildren(DataLocation directory, Predicate<FileEntry> isMatch)
      throws IOException {
    List<FileEntry> visible = new ArrayList<>();
    for (FileEntry child : listChildren(directory, isMatch)) {
      if (MARKER_NAME.matcher(child.getName()).matches()) {
        continue;
      }
      if (isHidden(child.getName())) {
        skippedPaths.add(child.location());
      } else {
        visible.add(child);
      }
    }
    return visible;
  }

  private List<FileEntry> listChildren(DataLocation directory, Predicate<FileEntry> isMatch)
      throws IOException {
    jobOutputs.checkJobFinished(directory);
    return directory.listChildren().stream().filter(isMatch).toList();
  }

  /** As in Spark, a partition such as {@code _day=1} is not hidden. */
  private static boolean isHidden(String name) {
    return name.startsWith(".") || (name.startsWith("_") && !name.contains("="));
  }

  private static void checkLink(FileEntry entry) throws IOException {
    if (entry.kind() == FileEntry.Kind.DANGLING_LINK
        && entry.location() instanceof LocalLocation(Path link)) {
      throw invalidArgument(
          "%s is a symbolic link to %s, which does not exist or cannot be reached"
              .formatted(link, Files.readSymbolicLink(link)));
    }
  }
}
