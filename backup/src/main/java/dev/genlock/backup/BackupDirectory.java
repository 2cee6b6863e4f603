package dev.genlock.backup;

import dev.genlock.core.error.GenlockException;
import dev.genlock.core.image.Erasure;
import dev.genlock.core.json.JsonCodec;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import dev.genlock.location.LocalLocation;
import dev.genlock.location.S3Location;
import dev.genlock.protocol.admin.CatalogReply;
import dev.genlock.registry.catalog.machine.CatalogExport;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Owns the files of one backup. {@code SHA256SUMS} covers all others and is written last, so a
 * backup without it is incomplete. A row file is a sequence of row blocks, each after its length as
 * a big-endian int, and ends with length 0. Thread-safe.
 */
public final class BackupDirectory {
  private static final String INDEX_FILE = "backup.json";
  private static final String CATALOG_FILE = "catalog.bin";
  private static final String ERASURE_FILE = "erasures.bin";
  private static final String CHECKSUM_FILE = "SHA256SUMS";

  /** The row files, and the temporary files that a crash leaves behind. */
  private static final Pattern OTHER_FILE_NAME =
      Pattern.compile("source-\\d+(-\\d+)?\\.rows|\\.genlock-.*\\.tmp");

  private static final String SEPARATOR = "  ";

  private static final JsonMapper MAPPER =
      JsonCodec.getMapper()
          .rebuild()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private final DataLocation directory;
  private final Map<String, String> checksumsByFileName = new ConcurrentSkipListMap<>();

  private BackupDirectory(DataLocation directory) {
    this.directory = directory;
  }

  /** Starts a backup in an empty directory, or in a new one that only its owner can read. */
  static BackupDirectory create(DataLocation directory) throws IOException {
    if (directory instanceof LocalLocation(Path path)) {
      Files.createDirectories(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
    // The catalog's file, empty until the end, keeps a concurrent backup out.
    if (!directory.listChildren().isEmpty() || !createEmptyFile(directory.resolve(CATALOG_FILE))) {
      throw GenlockException.invalidArgument(
          "--output " + directory + " is not empty; name a new or empty directory");
    }
    return new BackupDirectory(directory);
  }

  /** Unlike {@link DataLocation#createFile}, this needs no hard link. */
  private static boolean createEmptyFile(DataLocation file) throws IOException {
    if (!(file instanceof LocalLocation(Path path))) {
      return file.createBytes(new byte[0]);
    }
    try {
      Files.createFile(path);
      return true;
    } catch (FileAlreadyExistsException e) {
      return false;
    }
  }

  static boolean isComplete(DataLocation directory) throws IOException {
    FileEntry entry = directory.findEntry();
    return entry != null
        && entry.isDirectory()
        && directory.resolve(CHECKSUM_FILE).findEntry() != null;
  }

  /** Returns whether {@code directory} holds a backup, complete or not. */
  static boolean hasBackup(DataLocation directory) throws IOException {
    return directory.listChildren().stream()
        .map(FileEntry::getName)
        .anyMatch(
            name ->
                name.equals(CATALOG_FILE)
                    || name.equals(INDEX_FILE)
                    || OTHER_FILE_NAME.matcher(name).matches());
  }

  /**
   * Deletes a backup's own files, or only the symbolic link to it. An interruption leaves an
   * incomplete backup, and never a damaged one.
   */
  static void delete(DataLocation directory) throws IOException {
    if (directory instanceof LocalLocation(Path path) && Files.isSymbolicLink(path)) {
      directory.deleteFile();
      return;
    }
    directory.resolve(CHECKSUM_FILE).deleteFile();
    for (FileEntry file : directory.listChildren()) {
      if (OTHER_FILE_NAME.matcher(file.getName()).matches()) {
        file.location().deleteFile();
      }
    }
    for (String fileName : List.of(INDEX_FILE, ERASURE_FILE, CATALOG_FILE)) {
      directory.resolve(fileName).deleteFile();
    }
    if (directory.listChildren().isEmpty()) {
      directory.deleteDirectory();
    }
  }

  /** Opens a complete backup. Each method that reads a file verifies it. */
  static BackupDirectory open(DataLocation directory) throws IOException {
    DataLocation checksumFile = directory.resolve(CHECKSUM_FILE);
    if (!isComplete(directory)) {
      throw GenlockException.invalidArgument(
          checksumFile + " is missing: the backup was interrupted, or the directory holds none");
    }
    BackupDirectory backup = new BackupDirectory(directory);
    for (String line :
        new String(readBytes(checksumFile), StandardCharsets.ISO_8859_1).lines().toList()) {
      String[] fields = line.split(SEPARATOR, 2);
      if (fields.length == 2) {
        backup.checksumsByFileName.put(fields[1], fields[0]);
      }
    }
    return backup;
  }

  public DataLocation getLocation() {
    return directory;
  }

  /** Saves the row blocks that {@code scan} passes to its argument, and returns their row count. */
  long writeRows(String fileName, Consumer<RowFileWriter> scan) throws IOException {
    long[] rowCount = {0};
    directory
        .resolve(fileName)
        .writeFile(
            file -> {
              try (RowFileWriter writer = new RowFileWriter(file)) {
                scan.accept(writer);
                checksumsByFileName.put(fileName, HexFormat.of().formatHex(writer.writeEnd()));
                rowCount[0] = writer.getRowCount();
              }
            });
    return rowCount[0];
  }

  /** Returns the ETag of a file in S3, or null if it is local or missing. */
  @Nullable String findObjectTag(String fileName) throws IOException {
    FileEntry entry =
        directory instanceof S3Location ? directory.resolve(fileName).findEntry() : null;
    return entry == null ? null : entry.version();
  }

  /**
   * Takes over a row file of {@code base}, unless it cannot be linked, or is unreadable or damaged,
   * which would damage every later backup. It is read for that, unless it is in S3 and still has
   * {@code objectTag}.
   */
  boolean tryReuseRows(BackupDirectory base, String fileName, @Nullable String objectTag)
      throws IOException {
    String checksum = base.checksumsByFileName.get(fileName);
    if (checksum == null) {
      return false;
    }
    try {
      if (objectTag == null || !objectTag.equals(base.findObjectTag(fileName))) {
        base.verifyRows(fileName, _ -> {});
      }
      directory.resolve(fileName).copyFrom(base.directory.resolve(fileName));
    } catch (IOException | GenlockException e) {
      return false;
    }
    checksumsByFileName.put(fileName, checksum);
    return true;
  }

  void deleteRows(String fileName) throws IOException {
    checksumsByFileName.remove(fileName);
    directory.resolve(fileName).deleteFile();
  }

  /** Completes the backup, which is on disk when this returns. */
  BackupIndex writeCatalog(
      CatalogReply catalog,
      List<BackupIndex.Source> sources,
      List<Erasure> erasures,
      Instant endTime,
      boolean salvaged,
      List<Integer> resumedSourceIds)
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
            resumedSourceIds,
            sources);
    writeFile(CATALOG_FILE, catalog.catalog());
    writeFile(ERASURE_FILE, ErasureFile.encode(erasures));
    writeFile(INDEX_FILE, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(index));
    directory
        .resolve(CHECKSUM_FILE)
        .writeBytes(
            checksumsByFileName.entrySet().stream()
                .map(entry -> entry.getValue() + SEPARATOR + entry.getKey() + "\n")
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.ISO_8859_1));
    if (directory.toAbsolute().getParent() instanceof LocalLocation(Path parent)) {
      try (FileChannel channel = FileChannel.open(parent)) {
        channel.force(true);
      }
    }
    return index;
  }

  /** Opens a complete backup, or returns null if its index, which every use needs, is unusable. */
  static @Nullable BackupDirectory openIfIntact(DataLocation directory) {
    try {
      BackupDirectory backup = open(directory);
      backup.readFile(INDEX_FILE);
      return backup;
    } catch (IOException | GenlockException e) {
      return null;
    }
  }

  public BackupIndex readIndex() throws IOException {
    JsonNode index = MAPPER.readTree(readFile(INDEX_FILE));
    int version = index.path("format_version").asInt(0);
    if (version < 1 || version > BackupIndex.FORMAT_VERSION) {
      throw GenlockException.invalidArgument(
          "%s has format_version %d; expected 1 to %d"
              .formatted(directory.resolve(INDEX_FILE), version, BackupIndex.FORMAT_VERSION));
    }
    return MAPPER.treeToValue(index, BackupIndex.class);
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

  /**
   * Verifies a row file, and returns the checksums for {@link #readRows}. The file's checksum is
   * known only after its last block, so {@code inspector} may receive damaged ones: its results and
   * its exception count only if the file is intact.
   */
  List<BlockChecksum> verifyRows(String fileName, Consumer<byte[]> inspector) throws IOException {
    DataLocation file = directory.resolve(fileName);
    MessageDigest digest = createDigest();
    List<BlockChecksum> checksums = new ArrayList<>();
    List<RuntimeException> failures = new ArrayList<>();
    RowFileReader.readBlocks(
        file,
        new DigestInputStream(file.openInput(), digest),
        block -> {
          checksums.add(BlockChecksum.compute(block));
          try {
            if (failures.isEmpty()) {
              inspector.accept(block);
            }
          } catch (RuntimeException e) {
            failures.add(e);
          }
        });
    verifyChecksum(fileName, digest.digest());
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    return checksums;
  }

  /** Passes on each row block once it has matched its entry in {@code checksums}. */
  void readRows(String fileName, List<BlockChecksum> checksums, Consumer<byte[]> consumer)
      throws IOException {
    DataLocation file = directory.resolve(fileName);
    String defect = "it has changed since it was verified";
    Iterator<BlockChecksum> expected = checksums.iterator();
    RowFileReader.readBlocks(
        file,
        file.openInput(),
        block -> {
          if (!expected.hasNext() || !expected.next().equals(BlockChecksum.compute(block))) {
            throw createDamageError(file, defect);
          }
          consumer.accept(block);
        });
    if (expected.hasNext()) {
      throw createDamageError(file, defect);
    }
  }

  static int countRows(byte[] block) {
    int rowCount = 0;
    for (RowBlockReader rows = new RowBlockReader(block); rows.next(); ) {
      rowCount++;
    }
    return rowCount;
  }

  private void writeFile(String fileName, byte[] content) throws IOException {
    directory.resolve(fileName).writeBytes(content);
    checksumsByFileName.put(fileName, HexFormat.of().formatHex(createDigest().digest(content)));
  }

  private byte[] readFile(String fileName) throws IOException {
    byte[] content = readBytes(directory.resolve(fileName));
    verifyChecksum(fileName, createDigest().digest(content));
    return content;
  }

  private void verifyChecksum(String fileName, byte[] checksum) {
    String actual = HexFormat.of().formatHex(checksum);
    String expected = checksumsByFileName.getOrDefault(fileName, "none");
    if (!actual.equals(expected)) {
      throw createDamageError(
          directory.resolve(fileName),
          "its checksum is %s, but %s lists %s".formatted(actual, CHECKSUM_FILE, expected));
    }
  }

  private static byte[] readBytes(DataLocation file) throws IOException {
    try {
      return file.readBytes();
    } catch (IOException e) {
      throw createReadError(file, e);
    }
  }

  static GenlockException createDamageError(DataLocation file, String defect) {
    return GenlockException.invalidArgument(file + " is damaged: " + defect);
  }

  /** The JDK reports a failed read, such as EIO, with the base class and without the file. */
  static IOException createReadError(DataLocation file, IOException cause) {
    return cause.getClass() == IOException.class
        ? new IOException("cannot read " + file + ": " + cause.getMessage(), cause)
        : cause;
  }

  static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }
}
