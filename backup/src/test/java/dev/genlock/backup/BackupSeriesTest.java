package dev.genlock.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code --keep} deletes. */
class BackupSeriesTest {
  private static final List<String> BACKUP_FILES =
      List.of("SHA256SUMS", "backup.json", "catalog.bin", "erasures.bin", "source-1-2.rows");

  private static final String INDEX_CHECKSUM_LINE =
      HexFormat.of().formatHex(BackupDirectory.createDigest().digest()) + "  backup.json\n";

  @TempDir private Path root;

  @Test
  void deletesOlderBackupsWhetherCompleteOrNot() throws IOException {
    Path complete = createFiles(resolveDay(1), BACKUP_FILES);
    Path interrupted = createFiles(resolveDay(2), List.of("catalog.bin", ".genlock-1a-2b.tmp"));
    Path kept = createFiles(resolveDay(3), BACKUP_FILES);
    Path running = createFiles(resolveDay(4), List.of("catalog.bin"));

    keepNewestBackup();

    assertThat(complete).doesNotExist();
    assertThat(interrupted).doesNotExist();
    assertThat(kept.toFile().list()).containsExactlyInAnyOrderElementsOf(BACKUP_FILES);
    assertThat(running.resolve("catalog.bin")).exists();
  }

  @Test
  void neitherDeletesNorCountsTheDirectoriesOfOtherPrograms() throws IOException {
    List<String> otherFiles = List.of("SHA256SUMS", "database.dump");
    Path older = createFiles(resolveDay(1), otherFiles);
    Path backup = createFiles(resolveDay(2), BACKUP_FILES);
    createFiles(resolveDay(3), otherFiles);

    keepNewestBackup();

    assertThat(older.toFile().list()).containsExactlyInAnyOrderElementsOf(otherFiles);
    assertThat(backup.toFile().list()).containsExactlyInAnyOrderElementsOf(BACKUP_FILES);
  }

  @Test
  void keepsOtherFilesInADeletedBackup() throws IOException {
    Path backup = createFiles(resolveDay(1), BACKUP_FILES);
    createFiles(backup.resolve("credentials"), List.of("ca.key"));
    createFiles(resolveDay(2), BACKUP_FILES);

    keepNewestBackup();

    assertThat(backup.toFile().list()).containsExactly("credentials");
    assertThat(backup.resolve("credentials/ca.key")).exists();
  }

  @Test
  void deletesALinkWithoutChangingItsTarget() throws IOException {
    Path archived = createFiles(root.resolve("archived"), BACKUP_FILES);
    Path link = Files.createSymbolicLink(resolveDay(1), archived);
    createFiles(resolveDay(2), BACKUP_FILES);

    keepNewestBackup();

    assertThat(link).doesNotExist();
    assertThat(archived.toFile().list()).containsExactlyInAnyOrderElementsOf(BACKUP_FILES);
  }

  @Test
  void backupWithADamagedIndexDoesNotDisplaceAnIntactOne() throws IOException {
    Path intact = createFiles(resolveDay(1), BACKUP_FILES);
    Files.writeString(createFiles(resolveDay(2), BACKUP_FILES).resolve("backup.json"), "damaged");
    Files.delete(createFiles(resolveDay(3), BACKUP_FILES).resolve("backup.json"));
    Path unreadable = createFiles(resolveDay(4), BACKUP_FILES).resolve("SHA256SUMS");
    Files.delete(unreadable);
    Files.createDirectory(unreadable);

    keepNewestBackup();

    assertThat(intact.toFile().list()).containsExactlyInAnyOrderElementsOf(BACKUP_FILES);
  }

  private void keepNewestBackup() throws IOException {
    new BackupSeries(DataLocation.of(root)).deleteOldBackups(1);
  }

  private Path resolveDay(int day) {
    return root.resolve("2027010" + day + "T000000.000Z");
  }

  private static Path createFiles(Path directory, List<String> fileNames) throws IOException {
    Files.createDirectories(directory);
    for (String fileName : fileNames) {
      Files.writeString(
          directory.resolve(fileName), fileName.equals("SHA256SUMS") ? INDEX_CHECKSUM_LINE : "");
    }
    return directory;
  }
}
