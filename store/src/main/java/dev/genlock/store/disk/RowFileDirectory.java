package dev.genlock.store.disk;

import static dev.genlock.store.disk.DurableFiles.SYNC_INTERVAL_BYTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.genlock.protocol.transport.EventLoop;
import dev.genlock.store.file.RowFileIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link RowFileIo} in a node's directory, with one thread. Each block follows its checksum. A file
 * is open only during an access, so the number of files is not limited.
 */
public final class RowFileDirectory implements RowFileIo, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RowFileDirectory.class);
  private static final String SUFFIX = ".rows";

  /** Releases before 0.4.0 kept their scratch files under this name too. */
  static final String TEMPORARY_DIRECTORY = "archives";

  private static final int MAX_CONCURRENT_SYNC_COUNT = 16;
  private static final int READ_AHEAD_BLOCK_COUNT = 8;

  private final Path committedPath;
  private final Path temporaryPath;
  private final EventLoop loop;
  private final Consumer<DiskException> onFailure;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(DiskStorage.createThreadFactory("row-files"));

  /** Has an entry for each temporary file. Only {@link #thread} uses it. */
  private final Map<Long, Long> unsyncedBytesByFileId = new HashMap<>();

  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean stopped = new AtomicBoolean();

  private interface FileTask {
    void run() throws IOException;
  }

  /**
   * The lock of {@code nodeDirectory} must be held until this object is closed.
   *
   * @param temporaryPath a directory, which must be on the same file system if files are committed
   * @param onFailure runs once on {@code loop} if an operation fails
   */
  public RowFileDirectory(
      Path nodeDirectory, Path temporaryPath, EventLoop loop, Consumer<DiskException> onFailure) {
    committedPath = nodeDirectory.resolve(DataDirectory.NAME);
    this.temporaryPath = temporaryPath;
    this.loop = loop;
    this.onFailure = onFailure;
  }

  /** Returns the directory for a node's temporary files, without those of an earlier process. */
  public static Path createTemporaryDirectory(Path nodeDirectory) {
    Path path = nodeDirectory.resolve(TEMPORARY_DIRECTORY);
    DurableFiles.deleteTree(path);
    DurableFiles.createDirectories(path);
    return path;
  }

  /** Returns the size of all row files of the node. Thread-safe. */
  public long measureFiles() {
    return Stream.of(committedPath, temporaryPath)
        .flatMap(path -> listRowFiles(path).stream())
        .mapToLong(file -> file.toFile().length())
        .sum();
  }

  @Override
  public void appendBlock(Block block, byte[] bytes, int offset) {
    queuedBytes.addAndGet(block.length());
    submitTask(
        () -> {
          if (block.index() == 0) {
            unsyncedBytesByFileId.put(block.fileId(), 0L);
          }
          // A committed file is synced by its writer. If it is missing, the scrub reports that.
          Long unsyncedBytes =
              unsyncedBytesByFileId.computeIfPresent(
                  block.fileId(), (_, byteCount) -> byteCount + block.length());
          try (FileChannel channel =
              FileChannel.open(
                  resolveFile(block.fileId()), block.index() == 0 ? CREATE_NEW : CREATE, WRITE)) {
            ByteBuffer[] buffers = {
              computeChecksum(block, bytes, offset), ByteBuffer.wrap(bytes, offset, block.length())
            };
            channel.position(getPosition(block));
            while (buffers[0].hasRemaining() || buffers[1].hasRemaining()) {
              channel.write(buffers);
            }
            // A backlog lengthens the interval, so that the writes catch up on a slow disk.
            if (unsyncedBytes != null
                && unsyncedBytes >= Math.max(SYNC_INTERVAL_BYTES, queuedBytes.get())) {
              channel.force(false);
              unsyncedBytesByFileId.put(block.fileId(), 0L);
            }
          }
          queuedBytes.addAndGet(-block.length());
        });
  }

  @Override
  public void readBlock(Block block, Consumer<byte @Nullable []> onRead) {
    submitTask(
        () -> {
          try {
            byte[] rows = readVerifiedBlock(block);
            runCallback(() -> onRead.accept(rows));
          } catch (DiskException e) {
            if (!e.isCorruption()) {
              throw e;
            }
            LOG.error("{}; the node restores it from memory or from another voter", e.getMessage());
            runCallback(() -> onRead.accept(null));
          }
        });
  }

  @Override
  public void readBlocks(List<Block> blocks, Consumer<byte[]> consumer) {
    ArrayDeque<CompletableFuture<byte[]>> reads = new ArrayDeque<>();
    for (int nextIndex = 0; nextIndex < blocks.size() || !reads.isEmpty(); ) {
      while (nextIndex < blocks.size() && reads.size() < READ_AHEAD_BLOCK_COUNT) {
        Block block = blocks.get(nextIndex++);
        reads.add(CompletableFuture.supplyAsync(() -> readVerifiedBlock(block), thread));
      }
      try {
        consumer.accept(reads.remove().join());
      } catch (CompletionException e) {
        throw e.getCause() instanceof DiskException failure ? failure : e;
      }
    }
  }

  @Override
  public void commitFiles(List<Long> fileIds, Runnable onDurable) {
    submitTask(() -> commitFiles(fileIds.iterator(), onDurable));
  }

  /**
   * Syncs and commits the files in {@code fileIds}, and then runs {@code onDurable}. Each task
   * takes only a few files, so that log entries do not wait for a large checkpoint.
   */
  private void commitFiles(Iterator<Long> fileIds, Runnable onDurable) throws IOException {
    List<Long> batchIds = new ArrayList<>();
    for (long byteCount = 0;
        fileIds.hasNext()
            && byteCount < SYNC_INTERVAL_BYTES
            && batchIds.size() < MAX_CONCURRENT_SYNC_COUNT; ) {
      long fileId = fileIds.next();
      Long unsyncedBytes = unsyncedBytesByFileId.get(fileId);
      // The file may have been deleted since the first task.
      if (unsyncedBytes != null) {
        batchIds.add(fileId);
        byteCount += unsyncedBytes;
      }
    }
    DurableFiles.syncPaths(batchIds.stream().map(this::resolveFile).toList());
    for (long fileId : batchIds) {
      Files.move(
          resolveFile(fileId),
          committedPath.resolve(formatName(fileId)),
          StandardCopyOption.ATOMIC_MOVE);
      unsyncedBytesByFileId.remove(fileId);
    }
    if (fileIds.hasNext()) {
      submitTask(() -> commitFiles(fileIds, onDurable));
      return;
    }
    DurableFiles.syncPath(committedPath);
    DurableFiles.syncPath(temporaryPath);
    runCallback(onDurable);
  }

  @Override
  public void syncFile(long fileId, Runnable onDurable) {
    submitTask(
        () -> {
          try (FileChannel channel = FileChannel.open(resolveFile(fileId), CREATE, WRITE)) {
            channel.force(false);
          }
          runCallback(onDurable);
        });
  }

  @Override
  public void deleteFile(long fileId) {
    submitTask(
        () -> {
          DurableFiles.deleteFile(resolveFile(fileId));
          unsyncedBytesByFileId.remove(fileId);
        });
  }

  @Override
  public void deleteOtherBlocks(Collection<Block> lastBlocks) {
    Map<String, Block> lastBlocksByName =
        lastBlocks.stream()
            .collect(Collectors.toMap(block -> formatName(block.fileId()), block -> block));
    for (Path file : listRowFiles(committedPath)) {
      Block last = lastBlocksByName.get(file.getFileName().toString());
      if (last == null) {
        DurableFiles.deleteFile(file);
      } else {
        truncateFile(file, getPosition(last) + Integer.BYTES + last.length());
      }
    }
  }

  private static void truncateFile(Path file, long size) {
    if (file.toFile().length() > size) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        channel.truncate(size).force(false);
      } catch (IOException e) {
        throw DiskException.forIoError(file, e);
      }
    }
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes.get();
  }

  @Override
  public void awaitWrites() {
    CompletableFuture.runAsync(() -> {}, thread).join();
  }

  /** Discards the queued operations and deletes the temporary files, which frees a full disk. */
  @Override
  public void close() {
    stopped.set(true);
    thread.close();
    unsyncedBytesByFileId.keySet().forEach(fileId -> DurableFiles.deleteFile(resolveFile(fileId)));
  }

  private byte[] readVerifiedBlock(Block block) {
    Path file = resolveFile(block.fileId());
    byte[] rows = new byte[block.length()];
    ByteBuffer[] buffers = {ByteBuffer.allocate(Integer.BYTES), ByteBuffer.wrap(rows)};
    try (FileChannel channel = FileChannel.open(file)) {
      channel.position(getPosition(block));
      while (buffers[0].hasRemaining() || buffers[1].hasRemaining()) {
        if (channel.read(buffers) < 0) {
          throw DiskException.forCorruption(file, "block " + block.index() + " is truncated");
        }
      }
    } catch (IOException e) {
      throw DiskException.forReadError(file, e);
    }
    if (!buffers[0].flip().equals(computeChecksum(block, rows, 0))) {
      throw DiskException.forCorruption(
          file, "the checksum of block " + block.index() + " does not match");
    }
    return rows;
  }

  private void submitTask(FileTask task) {
    if (!stopped.get()) {
      thread.execute(() -> runTask(task));
    }
  }

  private void runTask(FileTask task) {
    try {
      if (!stopped.get()) {
        task.run();
      }
    } catch (Throwable e) {
      if (stopped.compareAndSet(false, true)) {
        loop.execute(() -> onFailure.accept(DiskException.fromThrowable(temporaryPath, e)));
      }
    }
  }

  private void runCallback(Runnable callback) {
    if (!stopped.get()) {
      loop.execute(callback);
    }
  }

  private Path resolveFile(long fileId) {
    return (unsyncedBytesByFileId.containsKey(fileId) ? temporaryPath : committedPath)
        .resolve(formatName(fileId));
  }

  private static List<Path> listRowFiles(Path directory) {
    return DurableFiles.listFiles(directory).stream()
        .filter(file -> file.toString().endsWith(SUFFIX))
        .toList();
  }

  static String formatName(long fileId) {
    return HexFormat.of().toHexDigits(fileId) + SUFFIX;
  }

  private static long getPosition(Block block) {
    return block.offset() + (long) Integer.BYTES * block.index();
  }

  /** The address is part of the checksum, so that a misplaced block or file is not accepted. */
  private static ByteBuffer computeChecksum(Block block, byte[] bytes, int offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, block.length());
    return ByteBuffer.allocate(Integer.BYTES)
        .putInt(0, (int) checksum.getValue() ^ Long.hashCode(block.fileId() + block.index()));
  }
}
