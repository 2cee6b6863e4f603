package dev.genlock.history.file;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.genlock.core.error.ErrorCode;
import dev.genlock.core.error.GenlockException;
import dev.genlock.core.row.Timestamps;
import dev.genlock.history.file.HistoryIndex.TableFile;
import dev.genlock.location.DataLocation;
import dev.genlock.location.FileEntry;
import dev.genlock.protocol.codec.MessageCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The files of one history. Thread-safe.
 *
 * <pre>
 * index/NUMBER         a {@link HistoryIndex}; the highest number counts
 * tables/TABLE/NAME    {@link Block}s; never changed
 * </pre>
 */
public final class HistoryDirectory {
  private static final byte FORMAT_VERSION = 2;
  private static final Pattern INDEX_NAME = Pattern.compile("\\d{16}");

  /** The index of a running node is newer than this. */
  private static final Duration MAX_LIVE_INDEX_AGE = Duration.ofSeconds(15);

  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(1);

  private final DataLocation root;

  /** An index with its number. */
  public record Version(long number, HistoryIndex index) {}

  public HistoryDirectory(DataLocation root) {
    this.root = root;
  }

  /** Returns null if the location has no index. */
  public @Nullable Version findNewestVersion() throws IOException {
    while (true) {
      List<Long> numbers = listIndexNumbers();
      if (numbers.isEmpty()) {
        return null;
      }
      try {
        return new Version(numbers.getLast(), readIndex(numbers.getLast()));
      } catch (NoSuchFileException e) {
        if (listIndexNumbers().equals(numbers)) {
          throw e;
        }
      }
    }
  }

  public HistoryIndex readNewestIndex() throws IOException {
    Version version = findNewestVersion();
    if (version == null) {
      throw new GenlockException(
          ErrorCode.NOT_FOUND, root + " holds no history; expected the --output of a history node");
    }
    return version.index;
  }

  /**
   * Returns the newest index, once it has reached {@code timeMicros} or the present. It does not
   * wait for a node that has stopped, or for more than a minute.
   */
  public HistoryIndex awaitIndex(long timeMicros, ToLongFunction<HistoryIndex> getRecordedMicros)
      throws IOException {
    Instant start = Instant.now();
    long targetMicros = Math.min(timeMicros, Timestamps.toMicros(start));
    while (true) {
      HistoryIndex index = readNewestIndex();
      Instant now = Instant.now();
      if (getRecordedMicros.applyAsLong(index) >= targetMicros
          || index.timeMicros() < Timestamps.toMicros(now.minus(MAX_LIVE_INDEX_AGE))
          || now.isAfter(start.plus(CATCH_UP_TIMEOUT))) {
        return index;
      }
      LockSupport.parkNanos(100_000_000);
    }
  }

  public List<Long> listIndexNumbers() throws IOException {
    return root.resolve("index").listChildren().stream()
        .map(FileEntry::getName)
        .filter(INDEX_NAME.asMatchPredicate())
        .map(Long::valueOf)
        .toList();
  }

  public HistoryIndex readIndex(long number) throws IOException {
    DataLocation file = getIndexFile(number);
    byte[] bytes = file.readBytes();
    try (InputStream input = new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(bytes))) {
      return MessageCodec.decodeVersioned(FORMAT_VERSION, input.readAllBytes(), HistoryIndex.class);
    } catch (IOException | GenlockException e) {
      throw new IOException(
          "%s is damaged, or from a later release: %s; deleting a damaged index returns to the one before it"
              .formatted(file, e.getMessage()),
          e);
    }
  }

  /** Returns false if an index has this number already. */
  public boolean createIndex(long number, HistoryIndex index) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new ZstdOutputStreamNoFinalizer(bytes, 1).setChecksum(true)) {
      output.write(MessageCodec.encodeVersioned(FORMAT_VERSION, index));
    }
    return getIndexFile(number).createBytes(bytes.toByteArray());
  }

  public void deleteIndex(long number) throws IOException {
    getIndexFile(number).deleteFile();
  }

  private DataLocation getIndexFile(long number) {
    return root.resolve("index/%016d".formatted(number));
  }

  /** Returns all files of all tables, also those that no index lists. */
  public List<DataLocation> listTableFiles() throws IOException {
    return root.resolve("tables").listFiles().stream().map(FileEntry::location).toList();
  }

  /** Returns the {@code target} of one write to {@code table}. */
  public DataLocation reserveFile(String table) throws IOException {
    DataLocation target = getTableFile(table, UUID.randomUUID() + ".zst");
    target.reserveFile();
    return target;
  }

  /** Writes at least one block to a reserved file. */
  public TableFile writeBlocks(DataLocation target, List<Block> blocks) throws IOException {
    LongSummaryStatistics times = blocks.stream().mapToLong(Block::timeMicros).summaryStatistics();
    return writeFile(target, Block.encodeAll(blocks), null, times.getMin(), times.getMax(), 0);
  }

  /** Writes a file that takes the place of {@code file}, also for readers of an older index. */
  public TableFile rewriteFile(DataLocation target, TableFile file, List<Block> blocks)
      throws IOException {
    return writeFile(
        target,
        Block.encodeAll(blocks),
        file.id(),
        file.minMicros(),
        file.maxMicros(),
        file.level());
  }

  /** {@code contents} has what {@link #readFile} returned for each of {@code files}. */
  public TableFile writeMergedFile(
      DataLocation target, List<TableFile> files, List<byte[]> contents) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    contents.forEach(bytes::writeBytes);
    return writeFile(
        target,
        bytes.toByteArray(),
        null,
        files.stream().mapToLong(TableFile::minMicros).min().orElseThrow(),
        files.stream().mapToLong(TableFile::maxMicros).max().orElseThrow(),
        files.getFirst().level() + 1);
  }

  private static TableFile writeFile(
      DataLocation target,
      byte[] bytes,
      @Nullable String id,
      long minMicros,
      long maxMicros,
      int level)
      throws IOException {
    String name = target.getName();
    target.fillFile(bytes);
    return new TableFile(
        id == null ? name : id,
        name,
        bytes.length,
        computeChecksum(bytes),
        minMicros,
        maxMicros,
        level);
  }

  public void deleteFile(String table, TableFile file) throws IOException {
    getTableFile(table, file.name()).deleteFile();
  }

  /** Throws {@link DamagedFileException} only if a second read confirms the damage. */
  public byte[] readFile(String table, TableFile file) throws IOException {
    DataLocation location = getTableFile(table, file.name());
    for (int attempt = 0; attempt < 2; attempt++) {
      byte[] bytes = readBytes(location);
      if (bytes.length == file.byteCount() && computeChecksum(bytes) == file.checksum()) {
        return bytes;
      }
    }
    throw new DamagedFileException(location);
  }

  /** The JDK's message for a failed read, such as "Input/output error", lacks the file's name. */
  private static byte[] readBytes(DataLocation location) throws IOException {
    try {
      return location.readBytes();
    } catch (NoSuchFileException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException("cannot read " + location + ": " + e, e);
    }
  }

  /**
   * Passes on, in order, the blocks of those files of a table that overlap a period.
   *
   * @return those of them that are lost, because an erasure has dropped them or they are missing
   */
  public List<TableFile> readBlocks(
      HistoryIndex index, String table, long minMicros, long maxMicros, Consumer<Block> consumer)
      throws IOException {
    List<TableFile> files =
        index.listFiles(table).stream()
            .filter(file -> file.maxMicros() >= minMicros && file.minMicros() <= maxMicros)
            .toList();
    // A merge may replace the last files before a long read reaches them.
    Map<TableFile, byte[]> lastFiles = new HashMap<>();
    for (TableFile file : listMergeableFiles(index.listFiles(table))) {
      if (files.contains(file)) {
        lastFiles.put(file, readCurrentFile(table, file));
      }
    }
    List<TableFile> lostFiles = new ArrayList<>();
    for (TableFile file : files) {
      byte[] bytes =
          lastFiles.containsKey(file) ? lastFiles.remove(file) : readCurrentFile(table, file);
      if (bytes.length == 0) {
        lostFiles.add(file);
      }
      Block.decodeAll(bytes, consumer);
    }
    return lostFiles;
  }

  /** Passes on the blocks of one file. A lost file has none. */
  public void readBlocks(String table, TableFile file, Consumer<Block> consumer)
      throws IOException {
    Block.decodeAll(readCurrentFile(table, file), consumer);
  }

  /** Returns the small files at the end of a table. */
  public static List<TableFile> listMergeableFiles(List<TableFile> files) {
    return files.reversed().stream().takeWhile(TableFile::isSmall).toList().reversed();
  }

  /** Reads {@code file}, or what an erasure has left of it. Returns no bytes if it is lost. */
  private byte[] readCurrentFile(String table, TableFile file) throws IOException {
    if (file.isDropped()) {
      return new byte[0];
    }
    try {
      return readFile(table, file);
    } catch (NoSuchFileException e) {
      TableFile current =
          readNewestIndex().listFiles(table).stream()
              .filter(other -> other.id().equals(file.id()))
              .findFirst()
              .orElseThrow(
                  () ->
                      new GenlockException(
                          ErrorCode.UNAVAILABLE,
                          "the history in " + root + " was rewritten during the read; repeat it"));
      return current.equals(file) ? new byte[0] : readCurrentFile(table, current);
    }
  }

  /** Returns the table of one of {@link #listTableFiles}. */
  public static String getTableName(DataLocation file) {
    return Objects.requireNonNull(file.getParent()).getName();
  }

  private DataLocation getTableFile(String table, String name) {
    return root.resolve("tables/" + table + "/" + name);
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
