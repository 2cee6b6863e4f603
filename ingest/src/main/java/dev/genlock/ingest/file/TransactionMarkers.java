package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The markers of Databricks' commit protocol in one directory. A job writes {@code _started_ID},
 * then data files with {@code -tid-ID-} in their names, and then {@code _committed_ID}, which lists
 * the files that it adds and removes. A vacuum deletes markers only after the files that they hide.
 */
final class TransactionMarkers {
  static final Pattern MARKER_NAME = Pattern.compile("_(started|committed)_((?:vacuum)?\\d+)");
  private static final Pattern DATA_FILE_NAME = Pattern.compile(".*?-tid-(\\d+)-.*");

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Commit(@Nullable List<String> added, @Nullable List<String> removed) {}

  private final DataLocation directory;
  private final Map<String, Instant> startTimesById = new HashMap<>();
  private final Map<String, Set<String>> addedNamesById = new HashMap<>();
  private final Set<String> removedNames = new HashSet<>();
  private Instant lastCommitTime = Instant.MIN;

  TransactionMarkers(DataLocation directory, List<FileEntry> children) throws IOException {
    this.directory = directory;
    for (FileEntry child : children) {
      Matcher marker = MARKER_NAME.matcher(child.getName());
      if (marker.matches()) {
        if (marker.group(1).equals("started")) {
          startTimesById.put(marker.group(2), child.lastModified());
        } else {
          readCommit(child.location(), marker.group(2), child.lastModified());
        }
      }
    }
  }

  private void readCommit(DataLocation marker, String id, Instant time) throws IOException {
    Commit commit;
    try {
      commit = JsonCodec.readData(marker.readBytes(), Commit.class);
    } catch (GenlockException e) {
      throw e.withContext(marker.toString());
    }
    if (commit.added() == null || commit.removed() == null) {
      throw invalidArgument(marker + " lacks the list added or removed");
    }
    addedNamesById.put(id, Set.copyOf(commit.added()));
    removedNames.addAll(commit.removed());
    if (!id.startsWith("vacuum") && time.isAfter(lastCommitTime)) {
      lastCommitTime = time;
    }
  }

  /** Refuses an uncommitted job, unless a later commit or a vacuum has superseded it. */
  void checkFinished() {
    startTimesById.forEach(
        (id, startTime) -> {
          if (!addedNamesById.containsKey(id)
              && !removedNames.contains("_started_" + id)
              && startTime.isAfter(lastCommitTime)) {
            throw invalidArgument(
                ("%1$s has _started_%2$s but no later commit, so the job that writes it has not"
                        + " finished; wait for it or run it again, or delete *-tid-%2$s-* and then"
                        + " _started_%2$s if it has failed")
                    .formatted(directory, id));
          }
        });
  }

  /** Returns whether Databricks would read the file {@code fileName}. */
  boolean isCommitted(String fileName) {
    if (removedNames.contains(fileName)) {
      return false;
    }
    Matcher name = DATA_FILE_NAME.matcher(fileName);
    if (!name.matches()) {
      return true;
    }
    Set<String> addedNames = addedNamesById.get(name.group(1));
    return addedNames == null
        ? !startTimesById.containsKey(name.group(1))
        : addedNames.contains(fileName);
  }
}
