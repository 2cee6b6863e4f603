package dev.genlock.cli.backup;

import dev.genlock.cli.command.Output;
import dev.genlock.cli.erasure.ErasureFile;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.protocol.transport.Connection;
import dev.genlock.registry.catalog.machine.CatalogExport;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Owns the files of one backup. {@code SHA256SUMS} covers all others and is renamed into the
 * directory last, so a backup without it is incomplete. A row file is a sequence of row blocks,
 * each after its length as a big-endian int, and ends with length 0.
 */
final class BackupDirectory {
  private static final String INDEX_FILE = "backup.json";
  private static final String CATALOG_FILE = "catalog.bin";
  private static final String ERASURE_FILE = "erasures.bin";
  private static final String CHECKSUM_FILE = "SHA256SUMS";
  private static final String SEPARATOR = "  ";
  private static final int BUFFER_BYTES = 1 << 20;

  private final Path directory;
  private final Map<String, String> checksumsByFileName = new TreeMap<>();

  private BackupDirectory(Path directory) {
    this.directory = directory;
  }

  /** Starts a backup in an empty directory, or in a new one that only its owner can read. */
  static BackupDirectory create(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    try (Stream<Path> files = Files.list(directory)) {
      if (files.findAny().isPresent()) {
        throw GenlockException.invalidArgument(
            "--output " + directory + " is not empty; name a new or empty directory");
      }
    }
    return new BackupDirectory(directory);
  }

  /** Opens a complete backup. Each method that reads a file verifies it. */
  static BackupDirectory open(Path directory) throws IOException {
    Path checksumFile = directory.resolve(CHECKSUM_FILE);
    if (!Files.isRegularFile(checksumFile)) {
      throw GenlockException.invalidArgument(
          checksumFile + " is missing: the backup was interrupted, or the directory holds none");
    }
    BackupDirectory backup = new BackupDirectory(directory);
    for (String line : Files.readAllLines(checksumFile, StandardCharsets.ISO_8859_1)) {
      String[] fields = line.split(SEPARATOR, 2);
      if (fields.length == 2) {
        backup.checksumsByFileName.put(fields[1], fields[0]);
      }
    }
    return backup;
  }

  /**
   * Saves the row blocks that {@code scan} passes to its argument, instead of any earlier ones, and
   * returns their row count.
   */
  long writeRows(CatalogReply.SourceTable table, Consumer<RowFileWriter> scan) throws IOException {
    String fileName = getRowFileName(table);
    try (RowFileWriter writer = new RowFileWriter(directory.resolve(fileName))) {
      scan.accept(writer);
      syncFile(fileName, writer.writeEnd());
      return writer.getRowCount();
    }
  }

  /** Completes the backup, which is on disk when this returns. */
  BackupIndex writeCatalog(
      CatalogReply catalog,
      List<BackupIndex.Source> sources,
      List<Erasure> erasures,
      Instant endTime,
      boolean salvaged)
      throws IOException {
    BackupIndex index =
        new BackupIndex(
            BackupIndex.FORMAT_VERSION,
            UUID.randomUUID().toString(),
            catalog.clusterId(),
            catalog.epoch(),
            catalog.time(),
            endTime,
            salvaged,
            sources);
    writeFile(CATALOG_FILE, catalog.catalog());
    writeFile(ERASURE_FILE, ErasureFile.encode(erasures));
    writeFile(INDEX_FILE, Output.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(index));
    Path temporaryFile = directory.resolve(CHECKSUM_FILE + ".tmp");
    Files.write(
        temporaryFile,
        checksumsByFileName.entrySet().stream()
            .map(entry -> entry.getValue() + SEPARATOR + entry.getKey())
            .toList());
    syncPath(temporaryFile);
    syncPath(directory);
    Files.move(temporaryFile, directory.resolve(CHECKSUM_FILE), StandardCopyOption.ATOMIC_MOVE);
    syncPath(directory);
    syncPath(directory.resolve(".."));
    return index;
  }

  BackupIndex readIndex() throws IOException {
    JsonNode index = Output.MAPPER.readTree(readFile(INDEX_FILE));
    int version = index.path("format_version").asInt(0);
    if (version < 1 || version > BackupIndex.FORMAT_VERSION) {
      throw GenlockException.invalidArgument(
          "%s has format_version %d; expected 1 to %d"
              .formatted(directory.resolve(INDEX_FILE), version, BackupIndex.FORMAT_VERSION));
    }
    return Output.MAPPER.treeToValue(index, BackupIndex.class);
  }

  /** Returns the catalog in the current format. */
  byte[] readCatalog() throws IOException {
    return CatalogExport.convertCatalog(readFile(CATALOG_FILE));
  }

  List<Erasure> readErasures() throws IOException {
    BackupIndex index = readIndex();
    if (index.formatVersion() == 1) {
      return List.of();
    }
    List<Erasure> records =
        ErasureFile.decode(directory.resolve(ERASURE_FILE), readFile(ERASURE_FILE));
    // Only the command of release 0.2.0 writes this format without an end time.
    return index.endTime() != null
        ? records
        : CatalogExport.decodeCatalog(readCatalog()).completeErasures(records);
  }

  /** Passes on the row blocks. The checksum is known only after the last. */
  void readRows(CatalogReply.SourceTable table, Consumer<byte[]> consumer) throws IOException {
    String fileName = getRowFileName(table);
    MessageDigest digest = createDigest();
    try (DataInputStream input =
        new DataInputStream(
            new BufferedInputStream(
                new DigestInputStream(Files.newInputStream(directory.resolve(fileName)), digest),
                BUFFER_BYTES))) {
      for (int length = input.readInt(); length != 0; length = input.readInt()) {
        if (length < 0 || length > Connection.MAX_FRAME_BYTES) {
          throw createDamageError(fileName, "it has a block of length " + length);
        }
        byte[] block = new byte[length];
        input.readFully(block);
        consumer.accept(block);
      }
      input.transferTo(OutputStream.nullOutputStream());
    } catch (EOFException e) {
      throw createDamageError(fileName, "it is truncated");
    }
    verifyChecksum(fileName, digest.digest());
  }

  static int countRows(byte[] block) {
    int rowCount = 0;
    for (RowBlockReader rows = new RowBlockReader(block); rows.next(); ) {
      rowCount++;
    }
    return rowCount;
  }

  private static String getRowFileName(CatalogReply.SourceTable table) {
    return "source-" + table.tableId() + ".rows";
  }

  private void writeFile(String fileName, byte[] content) throws IOException {
    Files.write(directory.resolve(fileName), content, StandardOpenOption.CREATE_NEW);
    syncFile(fileName, createDigest().digest(content));
  }

  private void syncFile(String fileName, byte[] checksum) throws IOException {
    syncPath(directory.resolve(fileName));
    checksumsByFileName.put(fileName, HexFormat.of().formatHex(checksum));
  }

  private byte[] readFile(String fileName) throws IOException {
    byte[] content = Files.readAllBytes(directory.resolve(fileName));
    verifyChecksum(fileName, createDigest().digest(content));
    return content;
  }

  private void verifyChecksum(String fileName, byte[] checksum) {
    String actual = HexFormat.of().formatHex(checksum);
    String expected = checksumsByFileName.getOrDefault(fileName, "none");
    if (!actual.equals(expected)) {
      throw createDamageError(
          fileName,
          "its checksum is %s, but %s lists %s".formatted(actual, CHECKSUM_FILE, expected));
    }
  }

  private GenlockException createDamageError(String fileName, String defect) {
    return GenlockException.invalidArgument(directory.resolve(fileName) + " is damaged: " + defect);
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }
}
