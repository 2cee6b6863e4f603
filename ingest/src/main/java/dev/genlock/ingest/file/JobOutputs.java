package dev.genlock.ingest.file;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.core.error.GenlockException;
import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/** Refuses the output of an unfinished job, and identifies the files that no job has committed. */
final class JobOutputs {
  /** The staging directories of Hadoop, Spark, S3A's magic committer, Hive, Flink and EMR. */
  private static final Pattern STAGING_NAME =
      Pattern.compile(
          "_temporary|\\.spark-staging-.*|__magic(_job-.*)?|\\.hive-staging.*|\\.staging_.*"
              + "|\\.emrfs_staging_.*");

  /** Has an entry for each directory that {@link #checkJobFinished} has passed. */
  private final Map<DataLocation, TransactionMarkers> transactionsByDirectory = new HashMap<>();

  /** The real directories whose partitions {@link #checkPartitions} has checked. */
  private final Set<DataLocation> partitionedDirectories = new HashSet<>();

  private final Markers markers;

  JobOutputs(Markers markers) {
    this.markers = markers;
  }

  /**
   * Returns whether {@code file} is part of a job's result, or of no job. The directories above a
   * task's output are checked too, since a glob or a shell can name it directly.
   */
  boolean isCommitted(DataLocation file) throws IOException {
    if (file.toString().endsWith("._COPYING_")) {
      throw invalidArgument(
          file + " is a copy that Hadoop has not finished; wait for it, or copy the file again");
    }
    if (!DataFiles.isTaskOutput(file)) {
      return true;
    }
    DataLocation realFile = file.resolveLinks();
    for (DataLocation directory = realFile.getParent();
        directory != null;
        directory = directory.getParent()) {
      if (isStaging(directory)) {
        checkJobFinished(Objects.requireNonNull(directory.getParent()));
        return false;
      }
      checkJobFinished(directory);
    }
    TransactionMarkers transactions = transactionsByDirectory.get(realFile.getParent());
    return transactions == null || transactions.isCommitted(realFile.getName());
  }

  /**
   * Throws INVALID_ARGUMENT if {@code directory} has a staging directory and no newer {@code
   * _SUCCESS} marker. A committer moves each task's files out of staging before it writes the
   * marker, and a job that appends or overwrites partitions leaves the previous marker until then.
   */
  void checkJobFinished(DataLocation directory) throws IOException {
    if (transactionsByDirectory.containsKey(directory)) {
      return;
    }
    FileEntry success = markers.findChild(directory, "_SUCCESS");
    for (FileEntry entry : markers.listChildren(directory)) {
      if (isStaging(entry.location())
          && (success == null || hasPathSince(entry, success.lastModified()))) {
        throw invalidArgument(
            ("%1$s has %2$s but no later _SUCCESS, so the job that writes it has not finished; wait"
                    + " for it or run it again, or delete %2$s if the files are complete")
                .formatted(directory, entry.getName()));
      }
    }
    TransactionMarkers transactions =
        new TransactionMarkers(directory, markers.listChildren(directory));
    transactions.checkFinished();
    transactionsByDirectory.put(directory, transactions);
  }

  /**
   * Checks the partitions beside those that hold {@code file}. A shell leaves a partition without a
   * committed file out of a glob's expansion.
   */
  void checkSiblingPartitions(DataLocation file) throws IOException {
    for (DataLocation directory = file.toAbsolute().getParent();
        directory != null && isPartition(directory);
        directory = directory.getParent()) {
      try {
        checkPartitions(Objects.requireNonNull(directory.getParent()));
      } catch (GenlockException e) {
        throw invalidArgument(
            e.getMessage()
                + ". If that partition is no part of the snapshot, name the snapshot's directory or quote its glob");
      }
    }
  }

  private void checkPartitions(DataLocation directory) throws IOException {
    if (!partitionedDirectories.add(directory.resolveLinks())) {
      return;
    }
    for (FileEntry child : markers.listChildren(directory)) {
      if (child.isDirectory() && isPartition(child.location())) {
        checkJobFinished(child.location());
        checkPartitions(child.location());
      }
    }
  }

  private static boolean isPartition(DataLocation directory) {
    return directory.getName().contains("=");
  }

  private static boolean isStaging(DataLocation path) {
    return STAGING_NAME.matcher(path.getName()).matches();
  }

  /**
   * Returns true if {@code entry} or a path below it was modified at or after {@code time}. An
   * empty directory can belong to a job that has just begun, or to a finished job whose last move
   * has the time of its success marker.
   */
  private static boolean hasPathSince(FileEntry entry, Instant time) throws IOException {
    if (!entry.isDirectory()) {
      return !entry.lastModified().isBefore(time);
    }
    List<FileEntry> children = entry.location().listChildren();
    for (FileEntry child : children) {
      if (hasPathSince(child, time)) {
        return true;
      }
    }
    FileEntry current = children.isEmpty() ? entry.location().findEntry() : null;
    return current != null && current.lastModified().isAfter(time);
  }
}
