package dev.genlock.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.core.row.RowHeader;
import dev.genlock.core.row.RowTrailer;
import dev.genlock.location.DataLocation;
import dev.genlock.protocol.admin.CatalogReply;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes every byte of a small backup, and truncates its files at every length. */
class BackupDamageTest {
  private static final String ROW_FILE = "source-1.rows";
  private static final List<byte[]> BLOCKS = List.of(createBlock(1), createBlock(4));

  @TempDir private Path root;
  private Path directory;

  @BeforeEach
  void writeBackup() throws IOException {
    directory = root.resolve("backup");
    BackupDirectory backup = BackupDirectory.create(DataLocation.of(directory));
    backup.writeRows(ROW_FILE, writer -> BLOCKS.forEach(writer::addBlock));
    backup.writeCatalog(
        new CatalogReply("cluster", 1, Instant.EPOCH, List.of(), new byte[] {9, 8, 7}),
        List.of(),
        List.of(),
        Instant.EPOCH,
        false,
        List.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {ROW_FILE, "backup.json", "catalog.bin", "erasures.bin", "SHA256SUMS"})
  void damageChangesNoContentOrIsRefusedByName(String fileName) throws IOException {
    List<Object> expected = readContent();
    Path file = directory.resolve(fileName);
    for (byte[] damaged : listDamagedCopies(Files.readAllBytes(file))) {
      Files.write(file, damaged);
      try {
        assertThat(readContent()).isEqualTo(expected);
      } catch (GenlockException e) {
        assertThat(e).hasMessageContainingAll(fileName, "is damaged");
      }
    }
  }

  @Test
  void damageAfterTheVerificationReachesNoConsumer() throws IOException {
    BackupDirectory backup = openBackup();
    List<BlockChecksum> checksums = backup.verifyRows(ROW_FILE, _ -> {});
    Path file = directory.resolve(ROW_FILE);
    for (byte[] damaged : listDamagedCopies(Files.readAllBytes(file))) {
      Files.write(file, damaged);
      List<byte[]> blocks = new ArrayList<>();

      assertThatThrownBy(() -> backup.readRows(ROW_FILE, checksums, blocks::add))
          .hasMessageContaining(ROW_FILE + " is damaged");

      assertThat(blocks).containsExactlyElementsOf(BLOCKS.subList(0, blocks.size()));
    }
  }

  @Test
  void failureOfTheInspectorOnAnIntactFileIsThrown() {
    RuntimeException failure = new IllegalStateException("inspection failed");

    assertThatThrownBy(
            () ->
                openBackup()
                    .verifyRows(
                        ROW_FILE,
                        _ -> {
                          throw failure;
                        }))
        .isSameAs(failure);
  }

  @Test
  void unreadableRowFileIsNamedAndNotReused() throws IOException {
    // Reading a directory fails with an IOException, like reading a bad sector.
    Files.delete(directory.resolve(ROW_FILE));
    Files.createDirectory(directory.resolve(ROW_FILE));
    BackupDirectory next = BackupDirectory.create(DataLocation.of(root.resolve("next")));

    assertThat(next.tryReuseRows(openBackup(), ROW_FILE, null)).isFalse();
    assertThatThrownBy(this::readContent).hasMessageContaining(ROW_FILE);
  }

  @Test
  void directoryIsReservedWithoutAHardLink() throws IOException {
    try (FileSystem zip =
        FileSystems.newFileSystem(root.resolve("no-links.zip"), Map.of("create", "true"))) {
      DataLocation output = DataLocation.of(zip.getPath("/backup"));

      BackupDirectory.create(output);

      assertThatThrownBy(() -> BackupDirectory.create(output)).hasMessageContaining("is not empty");
    }
  }

  private BackupDirectory openBackup() throws IOException {
    return BackupDirectory.open(DataLocation.of(directory));
  }

  /** Reads every file in the order of a restore. */
  private List<Object> readContent() throws IOException {
    BackupDirectory backup = openBackup();
    List<Object> content = new ArrayList<>();
    content.add(backup.readIndex());
    content.add(HexFormat.of().formatHex(backup.readCatalog()));
    content.add(backup.readErasures());
    backup.readRows(
        ROW_FILE,
        backup.verifyRows(ROW_FILE, BackupDamageTest::parseRows),
        block -> content.add(HexFormat.of().formatHex(block)));
    return content;
  }

  private static void parseRows(byte[] block) {
    for (RowBlockReader row = new RowBlockReader(block); row.next(); ) {
      RowTrailer.getExpiryMicros(block, row.getRowOffset(), row.getRowLength());
    }
  }

  /** The mask 0x0c sets row flags whose parsing reads a length from the row. */
  private static List<byte[]> listDamagedCopies(byte[] content) {
    List<byte[]> copies = new ArrayList<>();
    for (int index = 0; index < content.length; index++) {
      copies.add(Arrays.copyOf(content, index));
      for (int mask : new int[] {0x01, 0x0c, 0x80}) {
        byte[] copy = content.clone();
        copy[index] ^= (byte) mask;
        copies.add(copy);
      }
    }
    return copies;
  }

  private static byte[] createBlock(int firstKey) {
    RowBlockWriter block = new RowBlockWriter();
    for (int key : IntStream.range(firstKey, firstKey + 3).toArray()) {
      byte[] row = new byte[RowHeader.SOURCE_HEADER_SIZE + Long.BYTES];
      LittleEndian.putLong(row, RowHeader.EVENT_TIME_OFFSET, key);
      row[RowHeader.FLAGS_OFFSET] = (byte) RowHeader.SOURCE_FLAG;
      LittleEndian.putLong(row, RowHeader.SOURCE_HEADER_SIZE, 0x1234_5678_1234_5678L);
      block.append(1, new byte[] {(byte) key}, 0, 1, row, 0, row.length);
    }
    return block.toByteArray();
  }
}
