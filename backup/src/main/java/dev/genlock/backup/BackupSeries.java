package dev.genlock.backup;

import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import java.io.IOException;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A directory with the backups of one cluster, each in a subdirectory that is named after its start
 * in UTC. Every backup is complete by itself, so any may be deleted.
 */
public final class BackupSeries {
  private static final DateTimeFormatter NAME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final Pattern NAME = Pattern.compile("\\d{8}T\\d{6}\\.\\d{3}Z");

  private final DataLocation root;

  public BackupSeries(DataLocation root) {
    this.root = root;
  }

  /** Opens the backup in {@code location} or, if that is a series, its newest complete backup. */
  public static BackupDirectory openBackup(DataLocation location) throws IOException {
    DataLocation newest =
        BackupDirectory.isComplete(location) ? null : new BackupSeries(location).findNewestBackup();
    return BackupDirectory.open(newest == null ? location : newest);
  }

  /**
   * Adds a backup that reuses the current files of the newest one whose index is intact. It refuses
   * another cluster, whose backups would displace these.
   *
   * @param onDamagedBackup called for each newer backup that is skipped
   */
  public BackupDirectory addBackup(BackupWriter writer, Consumer<DataLocation> onDamagedBackup)
      throws IOException, InterruptedException {
    if (BackupDirectory.isComplete(root)) {
      throw GenlockException.invalidArgument(
          root + " is a single backup; name a directory for the series");
    }
    BackupDirectory base = findBase(onDamagedBackup);
    writer.checkBase(base);
    String name = NAME_FORMAT.format(writer.getStartTime());
    DataLocation newest = findNewestBackup();
    if (newest != null && name.compareTo(newest.getName()) <= 0) {
      throw new GenlockException(
          ErrorCode.CONFLICT,
          "%s is not older than this backup, %s; check the cluster's time, and that only one schedule uses the directory"
              .formatted(newest, name));
    }
    BackupDirectory directory = BackupDirectory.create(root.resolve(name));
    try {
      writer.writeFiles(directory, base);
      return directory;
    } catch (IOException | RuntimeException e) {
      try {
        BackupDirectory.delete(directory.getLocation());
      } catch (IOException deleteFailure) {
        e.addSuppressed(deleteFailure);
      }
      throw e;
    }
  }

  /**
   * Deletes every backup, complete or not, that is older than the {@code keptCount} newest complete
   * ones with an intact index.
   */
  public void deleteOldBackups(int keptCount) throws IOException {
    int completeCount = 0;
    for (DataLocation directory : listNewestFirst()) {
      if (!BackupDirectory.hasBackup(directory)) {
        continue;
      }
      if (completeCount >= keptCount) {
        BackupDirectory.delete(directory);
      } else if (BackupDirectory.openIfIntact(directory) != null) {
        completeCount++;
      }
    }
  }

  private @Nullable BackupDirectory findBase(Consumer<DataLocation> onDamagedBackup)
      throws IOException {
    for (DataLocation directory : listNewestFirst()) {
      if (isCompleteBackup(directory)) {
        BackupDirectory backup = BackupDirectory.openIfIntact(directory);
        if (backup != null) {
          return backup;
        }
        onDamagedBackup.accept(directory);
      }
    }
    return null;
  }

  private static boolean isCompleteBackup(DataLocation directory) throws IOException {
    return BackupDirectory.hasBackup(directory) && BackupDirectory.isComplete(directory);
  }

  private @Nullable DataLocation findNewestBackup() throws IOException {
    for (DataLocation directory : listNewestFirst()) {
      if (isCompleteBackup(directory)) {
        return directory;
      }
    }
    return null;
  }

  private List<DataLocation> listNewestFirst() throws IOException {
    return root.listChildren().reversed().stream()
        .filter(entry -> entry.isDirectory() && NAME.matcher(entry.getName()).matches())
        .map(FileEntry::location)
        .toList();
  }
}
