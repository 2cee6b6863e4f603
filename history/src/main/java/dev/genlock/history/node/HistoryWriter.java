package dev.genlock.history.node;

import static dev.genlock.core.error.GenlockException.invalidArgument;

import dev.genlock.history.file.Block;
import dev.genlock.history.file.HistoryDirectory;
import dev.genlock.history.file.HistoryIndex;
import dev.genlock.history.file.HistoryIndex.ShardStream;
import dev.genlock.history.file.HistoryIndex.Source;
import dev.genlock.history.file.HistoryIndex.TableFile;
import dev.genlock.history.file.Tables;
import dev.genlock.location.DataLocation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Buffers blocks, and publishes them together with the log positions that they end at. Each index
 * is created exclusively under the next number, so a node that starts later fences this one.
 * Thread-safe.
 */
final class HistoryWriter {
  /** Appends wait while the buffer is full. Another one may be in a flush. */
  private static final long MAX_BUFFER_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 8);

  private static final int BLOCK_OVERHEAD_BYTES = 64;
  private static final int KEPT_INDEX_COUNT = 3;

  final HistoryDirectory directory;
  private final String clusterId;
  private final String writerId = UUID.randomUUID().toString();

  // Guarded by this.
  private Map<String, List<Block>> buffer = new HashMap<>();
  private long bufferBytes;
  private final Map<Integer, ShardStream> streams = new TreeMap<>();
  private List<Source> sources;
  private final Map<String, Long> logPositions = new TreeMap<>();
  private List<String> liveNodeIds = List.of();
  private long timeMicros;
  private int lastShardId;
  private int lastKeyspaceId;
  private int lastId;

  // Guarded by flushLock, which is taken first.
  private final Object flushLock = new Object();
  private final Map<String, List<TableFile>> tables = new TreeMap<>();
  private final Map<String, List<Block>> unwrittenBlocks = new HashMap<>();
  private @Nullable HistoryIndex unwrittenState;
  private BlockFilter filter = (_, _, blocks) -> blocks;
  private long purgedErasureEpoch;

  private final AtomicLong indexNumber = new AtomicLong();
  private volatile HistoryIndex published;

  /** By table, the latest time of a block in a file that is dropped or missing. */
  private volatile Map<String, Long> lostUntilMicros = Map.of();

  /** Removes erased data from the blocks of a table. */
  interface BlockFilter {
    List<Block> filterBlocks(HistoryIndex index, String table, List<Block> blocks);
  }

  /** Another node writes the history now. */
  static final class FencedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    FencedException(HistoryDirectory directory) {
      super("another history node has taken over " + directory);
    }
  }

  private HistoryWriter(HistoryDirectory directory, HistoryDirectory.Version version) {
    this.directory = directory;
    published = version.index();
    indexNumber.set(version.number());
    clusterId = published.clusterId();
    sources = published.sources();
    timeMicros = published.timeMicros();
    lastShardId = published.lastShardId();
    lastKeyspaceId = published.lastKeyspaceId();
    lastId = published.lastId();
    purgedErasureEpoch = published.purgedErasureEpoch();
    published.streams().forEach(stream -> streams.put(stream.id(), stream));
    tables.putAll(published.tables());
    logPositions.putAll(published.logPositions());
  }

  /** Creates the history or takes it over. */
  static HistoryWriter open(HistoryDirectory directory, String clusterId, long timeMicros)
      throws IOException {
    while (true) {
      HistoryDirectory.Version version = directory.findNewestVersion();
      if (version == null && !directory.listTableFiles().isEmpty()) {
        throw invalidArgument(
            directory + " has files in tables/ but no history index; choose another location");
      } else if (version == null) {
        version =
            new HistoryDirectory.Version(
                0,
                new HistoryIndex(
                    clusterId,
                    "",
                    timeMicros,
                    0,
                    0,
                    0,
                    0,
                    List.of(),
                    List.of(),
                    Map.of(),
                    0,
                    Map.of()));
      } else if (!version.index().clusterId().equals(clusterId)) {
        throw invalidArgument(
            "%s holds the history of cluster %s, not of %s; choose another location"
                .formatted(directory, version.index().clusterId(), clusterId));
      }
      HistoryWriter writer = new HistoryWriter(directory, version);
      if (writer.tryPublish()) {
        return writer;
      }
    }
  }

  private boolean tryPublish() throws IOException {
    try {
      flush();
      return true;
    } catch (FencedException e) {
      return false;
    }
  }

  HistoryIndex getPublishedIndex() {
    return published;
  }

  void setLostUntilMicros(Map<String, Long> microsByTable) {
    lostUntilMicros = microsByTable;
  }

  /** Returns the latest time of a lost row or segment of a source, or {@code Long.MIN_VALUE}. */
  long getLostUntilMicros(int sourceId) {
    Map<String, Long> microsByTable = lostUntilMicros;
    return microsByTable.isEmpty()
        ? Long.MIN_VALUE
        : Math.max(
            microsByTable.getOrDefault(Tables.getRowTable(sourceId), Long.MIN_VALUE),
            microsByTable.getOrDefault(Tables.getSegmentTable(sourceId), Long.MIN_VALUE));
  }

  synchronized int allocateId() {
    return ++lastId;
  }

  synchronized void updateSources(
      List<Source> newSources,
      long newTimeMicros,
      int newLastShardId,
      int newLastKeyspaceId,
      List<String> newLiveNodeIds) {
    sources = newSources;
    liveNodeIds = newLiveNodeIds;
    timeMicros = newTimeMicros;
    lastShardId = newLastShardId;
    lastKeyspaceId = newLastKeyspaceId;
    notifyAll();
  }

  synchronized void awaitSpace() throws InterruptedException {
    while (!hasSpace()) {
      wait();
    }
  }

  synchronized boolean hasSpace() {
    return bufferBytes < MAX_BUFFER_BYTES;
  }

  /** Adds blocks by table and replaces streams, atomically. The caller has checked for space. */
  synchronized void append(Map<String, List<Block>> blocks, List<ShardStream> changedStreams) {
    blocks.forEach(
        (table, added) -> {
          buffer.computeIfAbsent(table, _ -> new ArrayList<>()).addAll(added);
          added.forEach(block -> bufferBytes += BLOCK_OVERHEAD_BYTES + block.bytes().length);
        });
    changedStreams.forEach(stream -> streams.put(stream.id(), stream));
    if (bufferBytes >= MAX_BUFFER_BYTES / 2) {
      notifyAll();
    }
  }

  /** Adds the blocks of a store node's logged reads, which end at {@code position}. */
  synchronized void appendLog(Map<String, List<Block>> blocks, String nodeId, long position) {
    append(blocks, List.of());
    logPositions.put(nodeId, position);
    notifyAll();
  }

  synchronized long getLogPosition(String nodeId) {
    return logPositions.getOrDefault(nodeId, 0L);
  }

  private synchronized long getLogMicros() {
    return liveNodeIds.stream().mapToLong(this::getLogPosition).min().orElse(0);
  }

  /**
   * Returns once every live store node's reads up to {@code micros} are appended, or after {@code
   * timeout}.
   */
  synchronized void awaitLoggedReads(long micros, Duration timeout) throws InterruptedException {
    awaitCondition(() -> getLogMicros() >= micros, timeout);
  }

  /** Returns after {@code interval}, or when the buffer is half full. */
  synchronized void awaitFlushTime(Duration interval) throws InterruptedException {
    awaitCondition(() -> bufferBytes >= MAX_BUFFER_BYTES / 2, interval);
  }

  private synchronized void awaitCondition(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long endNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean() && endNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
    }
  }

  /**
   * Publishes everything that was appended before this call. After a failure, the next call does.
   */
  void flush() throws IOException {
    synchronized (flushLock) {
      if (unwrittenState != null) {
        writeBlocks(unwrittenState);
      }
      HistoryIndex state = takeBuffer();
      unwrittenState = state;
      writeBlocks(state);
    }
  }

  /** Returns the index of the buffered blocks, without its files. */
  private synchronized HistoryIndex takeBuffer() {
    unwrittenBlocks.putAll(buffer);
    buffer = new HashMap<>();
    bufferBytes = 0;
    notifyAll();
    return new HistoryIndex(
        clusterId,
        writerId,
        timeMicros,
        lastShardId,
        lastKeyspaceId,
        lastId,
        0,
        sources,
        List.copyOf(streams.values()),
        Map.copyOf(logPositions),
        getLogMicros(),
        Map.of());
  }

  private void writeBlocks(HistoryIndex state) throws IOException {
    Map<String, Future<TableFile>> writes = new HashMap<>();
    unwrittenBlocks.replaceAll((table, blocks) -> filter.filterBlocks(state, table, blocks));
    unwrittenBlocks.values().removeIf(List::isEmpty);
    Map<String, DataLocation> targets = reserveFiles(unwrittenBlocks.keySet());
    try (ExecutorService threads = Executors.newFixedThreadPool(16, Thread.ofVirtual().factory())) {
      unwrittenBlocks.forEach(
          (table, blocks) -> {
            DataLocation target = Objects.requireNonNull(targets.get(table));
            writes.put(table, threads.submit(() -> directory.writeBlocks(target, blocks)));
          });
    }
    Throwable failure = null;
    for (Map.Entry<String, Future<TableFile>> write : writes.entrySet()) {
      if (write.getValue().state() == Future.State.SUCCESS) {
        tables.merge(
            write.getKey(),
            List.of(write.getValue().resultNow()),
            (older, added) -> Stream.concat(older.stream(), added.stream()).toList());
        unwrittenBlocks.remove(write.getKey());
      } else {
        failure =
            write.getValue().state() == Future.State.FAILED
                ? write.getValue().exceptionNow()
                : new InterruptedException();
      }
    }
    if (failure != null) {
      throw new IOException(failure);
    }
    publishIndex(
        state
            .with()
            .clusterId(clusterId)
            .writerId(writerId)
            .purgedErasureEpoch(purgedErasureEpoch)
            .tables(new TreeMap<>(tables))
            .build());
    unwrittenState = null;
  }

  /**
   * Returns a new file for each of {@code tableNames}. A process that was paused may hold keys that
   * its successor has erased. So the files are reserved before the check for a successor, and a
   * later one's purge deletes them, which fails their writes.
   */
  private Map<String, DataLocation> reserveFiles(Set<String> tableNames) throws IOException {
    Map<String, DataLocation> targets = new HashMap<>();
    try {
      for (String table : tableNames) {
        targets.put(table, directory.reserveFile(table));
      }
      if (!targets.isEmpty()) {
        checkNotFenced();
      }
    } catch (IOException | FencedException e) {
      for (DataLocation target : targets.values()) {
        target.deleteFile();
      }
      throw e;
    }
    return targets;
  }

  DataLocation reserveFile(String table) throws IOException {
    return Objects.requireNonNull(reserveFiles(Set.of(table)).get(table));
  }

  private void checkNotFenced() throws IOException {
    long newestNumber = directory.listIndexNumbers().stream().reduce(0L, Math::max);
    if (newestNumber > indexNumber.get()
        && !directory.readNewestIndex().writerId().equals(writerId)) {
      synchronized (flushLock) {
        deleteUnpublishedFiles();
      }
      throw new FencedException(directory);
    }
  }

  private void publishIndex(HistoryIndex index) throws IOException {
    while (!directory.createIndex(indexNumber.get() + 1, index)) {
      // A request that failed here may have succeeded in S3.
      if (!directory.readIndex(indexNumber.get() + 1).writerId().equals(writerId)) {
        deleteUnpublishedFiles();
        throw new FencedException(directory);
      }
      indexNumber.incrementAndGet();
    }
    // After a long pause, the number can be free because a successor has deleted its old indexes.
    List<Long> numbers = directory.listIndexNumbers();
    if (numbers.getLast() > indexNumber.get() + 1) {
      deleteUnpublishedFiles();
      throw new FencedException(directory);
    }
    indexNumber.incrementAndGet();
    published = index;
    for (long number : numbers.subList(0, Math.max(0, numbers.size() - KEPT_INDEX_COUNT))) {
      directory.deleteIndex(number);
    }
  }

  /**
   * Deletes the files that the successor has not taken over. They may hold the keys of an erasure
   * that it has completed while this process was paused.
   */
  private void deleteUnpublishedFiles() throws IOException {
    HistoryIndex newest = directory.readNewestIndex();
    for (Map.Entry<String, List<TableFile>> table : tables.entrySet()) {
      Set<TableFile> files = new HashSet<>(table.getValue());
      published.listFiles(table.getKey()).forEach(files::remove);
      newest.listFiles(table.getKey()).forEach(files::remove);
      for (TableFile file : files) {
        directory.deleteFile(table.getKey(), file);
      }
    }
  }

  /** Applies {@code newFilter} to every block that is not in a file yet. */
  void setFilter(BlockFilter newFilter) {
    synchronized (flushLock) {
      filter = newFilter;
    }
  }

  /** The next index has {@code replacement} instead of the consecutive {@code files}. */
  void replaceFiles(String table, List<TableFile> files, TableFile replacement) {
    synchronized (flushLock) {
      List<TableFile> all = new ArrayList<>(Objects.requireNonNull(tables.get(table)));
      int start = all.indexOf(files.getFirst());
      all.subList(start, start + files.size()).clear();
      all.add(start, replacement);
      tables.put(table, List.copyOf(all));
    }
  }

  /** Returns the files of the next index. */
  Map<String, List<TableFile>> listFiles() {
    synchronized (flushLock) {
      return new TreeMap<>(tables);
    }
  }

  void recordPurge(long erasureEpoch) {
    synchronized (flushLock) {
      purgedErasureEpoch = erasureEpoch;
    }
  }
}
