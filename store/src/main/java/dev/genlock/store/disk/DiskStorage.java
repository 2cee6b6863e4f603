package dev.genlock.store.disk;

import dev.genlock.core.image.ClusterLayout;
import dev.genlock.protocol.control.RegistryPosition;
import dev.genlock.protocol.process.LogBounds;
import dev.genlock.protocol.transport.EventLoop;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ShardDisk} in a directory: one log for all shards, and a checkpoint file for each.
 *
 * <p>Every change, including a finished checkpoint and a deletion, is a record in the log, so the
 * log alone orders them. The caller assigns each record its position and updates the {@link
 * LogIndex} at once, under a lock that covers no I/O and no callback; a file is deleted only after
 * the record that made it unused is durable. Each segment starts by naming every current
 * checkpoint, so earlier segments can be deleted.
 *
 * <p>Four threads do the I/O: for the log, for checkpoints, for reads and segment deletion, and for
 * syncing the {@link LogBounds}. The first failure on any of them is final.
 */
public final class DiskStorage implements ShardDisk, AutoCloseable {
  private static final long SEGMENT_WEIGHT = 64 << 20;
  private static final long MIN_LOG_WEIGHT = 256 << 20;
  private static final int MAX_ENTRIES_PER_READ = 16_384;
  private static final String QUARANTINE_PREFIX = "quarantine-";

  private final DirectoryLock lock;
  private final DataDirectory directory;
  private final LogBounds bounds;
  private final LogIndex index;
  private final LogWriter log;
  private final SpareSegments spares;
  private final EventLoop loop;
  private final Consumer<DiskException> onFailure;
  private final long segmentWeight;
  private final long minLogWeight;
  private final ExecutorService checkpointThread =
      Executors.newSingleThreadExecutor(createThreadFactory("checkpoint"));
  private final ExecutorService readThread =
      Executors.newSingleThreadExecutor(createThreadFactory("log-read"));
  private final ScheduledExecutorService boundsThread =
      Executors.newSingleThreadScheduledExecutor(createThreadFactory("log-bounds"));
  private final ByteBuffer checkpointBuffer = RecordFileWriter.allocateBuffer();
  private final Map<Integer, PendingCheckpoint> pendingCheckpoints = new HashMap<>();
  private final AtomicBoolean failed = new AtomicBoolean();
  private volatile IntFunction<EventLoop> getShardLoop;
  private volatile boolean closed;
  private boolean recovered;
  private long segmentPreambleWeight;
  private long nextCheckpointId;

  /** See {@link #limitLog}. */
  private long maxLogWeight = Long.MAX_VALUE;

  /** The position at which the newest purge began. */
  private long purgePosition;

  private volatile long purgeErasureEpoch;

  /** The purges that wait for the log to start at {@link #purgePosition}. */
  private final List<Runnable> purgeCallbacks = new ArrayList<>();

  /** A callback that must run on {@code loop}. Any other runs on the loop of {@link #open}. */
  private record LoopCallback(EventLoop loop, Runnable callback) implements Runnable {
    @Override
    public void run() {
      callback.run();
    }
  }

  private DiskStorage(
      DirectoryLock lock,
      DataDirectory directory,
      LogBounds bounds,
      EventLoop loop,
      Consumer<DiskException> onFailure,
      long segmentWeight,
      long minLogWeight) {
    this.lock = lock;
    this.directory = directory;
    this.bounds = bounds;
    this.loop = loop;
    getShardLoop = _ -> loop;
    this.onFailure = onFailure;
    this.segmentWeight = segmentWeight;
    this.minLogWeight = minLogWeight;
    index = LogScanner.scanLog(directory, bounds);
    nextCheckpointId = directory.listCheckpointIds().stream().reduce(0L, Math::max) + 1;
    spares = new SpareSegments(directory);
    log = new LogWriter(spares, bounds, this::runCallbacks, this::reportFailure);
  }

  /**
   * Locks {@code directory}, creates the storage in it if there is none, and verifies the log.
   * Checkpoint contents are verified by {@link #recover}.
   *
   * @param onFailure runs once on {@code loop} if a background operation fails
   * @throws DiskException if the directory is in use, damaged or of an unknown format version
   */
  public static DiskStorage open(
      Path directory, EventLoop loop, Consumer<DiskException> onFailure) {
    return open(directory, loop, onFailure, SEGMENT_WEIGHT, MIN_LOG_WEIGHT);
  }

  static DiskStorage open(
      Path directory,
      EventLoop loop,
      Consumer<DiskException> onFailure,
      long segmentWeight,
      long minLogWeight) {
    DurableFiles.createDirectories(directory);
    DirectoryLock lock = DirectoryLock.acquire(directory);
    LogBounds bounds = null;
    try {
      DataDirectory data = DataDirectory.open(directory);
      bounds = data.openBounds();
      return new DiskStorage(lock, data, bounds, loop, onFailure, segmentWeight, minLogWeight);
    } catch (RuntimeException e) {
      if (bounds != null) {
        bounds.close();
      }
      lock.close();
      throw e;
    }
  }

  /**
   * Moves the data of a directory that is not open aside, so that the next {@link #open} starts
   * empty with a new disk id. Returns the data's new path, which only a {@link #purge} deletes.
   */
  public static Path quarantine(Path directory) {
    try (var _ = DirectoryLock.acquire(directory)) {
      for (int number = 1; ; number++) {
        Path target = directory.resolve(QUARANTINE_PREFIX + number);
        if (!Files.exists(target)) {
          DurableFiles.renamePath(directory.resolve(DataDirectory.NAME), target);
          return target;
        }
      }
    }
  }

  /** Gives each shard a loop other than that of {@link #open}. Call it before {@link #recover}. */
  public void setShardLoops(IntFunction<EventLoop> newGetShardLoop) {
    getShardLoop = newGetShardLoop;
  }

  @Override
  public String getDiskId() {
    return directory.getDiskId();
  }

  @Override
  public @Nullable String getClusterId() {
    return directory.getClusterId();
  }

  @Override
  public void saveClusterId(String clusterId) {
    directory.saveClusterId(clusterId);
  }

  /**
   * Replaces the saved layout by {@code layout}, and blocks until it is durable. Not thread-safe.
   */
  public void saveLayout(ClusterLayout layout) {
    LayoutFile.writeLayout(directory, layout);
  }

  /** As {@link #saveLayout}. */
  public void saveRegistryPosition(RegistryPosition position) {
    LayoutFile.writePosition(directory, position);
  }

  public RegistryPosition readRegistryPosition() {
    return LayoutFile.readPosition(directory);
  }

  /** Returns the size of the log and the current checkpoints. */
  public synchronized long getUsedBytes() {
    return index.getEndPosition() - index.getStartPosition() + index.getCheckpointBytes();
  }

  /**
   * {@inheritDoc}
   *
   * @throws DiskException if a file is damaged; discard what the visitor has received
   */
  @Override
  public void recover(RecoveryVisitor visitor) {
    StateReplayer replayer;
    synchronized (this) {
      replayer = new StateReplayer(directory, index, visitor);
    }
    replayer.replayState();
    startLog();
  }

  /** The first loop to recover starts the log. It deletes no segment that another still replays. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failure.
  private synchronized void startLog() {
    if (recovered) {
      return;
    }
    recovered = true;
    log.start();
    boundsThread.scheduleWithFixedDelay(
        guardTask(bounds::sync), 0, LogBounds.SYNC_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    startSegment();
  }

  @Override
  public synchronized void append(int shardId, long entryIndex, byte[] entry, Runnable onDurable) {
    PendingCheckpoint checkpoint = pendingCheckpoints.get(shardId);
    DiskShardLog shard = getShardOrEmpty(shardId);
    if (checkpoint != null
        && checkpoint.index >= shard.getNextIndex()
        && entryIndex > checkpoint.index) {
      // Without the checkpoint, a crash would leave a gap before this entry.
      checkpoint.deferredAppends.add(() -> append(shardId, entryIndex, entry, onDurable));
      return;
    }
    if (entryIndex < shard.getFirstIndex() || entryIndex > shard.getNextIndex()) {
      throw new IllegalArgumentException(
          "index %d of shard %d is not between %d and %d"
              .formatted(entryIndex, shardId, shard.getFirstIndex(), shard.getNextIndex()));
    }
    submitRecord(new DiskRecord(RecordType.ENTRY, shardId, entryIndex, entry));
    log.notifyWhenDurable(bindToShard(shardId, onDurable));
  }

  @Override
  public synchronized void readEntries(
      int shardId, long firstIndex, long lastIndex, int maxBytes, Consumer<List<byte[]>> onRead) {
    DiskShardLog shard = getShardOrEmpty(shardId);
    long count = Math.min(lastIndex, shard.getNextIndex() - 1) - firstIndex + 1;
    long[] positions =
        new long[shard.hasEntry(firstIndex) ? Math.clamp(count, 0, MAX_ENTRIES_PER_READ) : 0];
    Arrays.setAll(positions, offset -> shard.getPosition(firstIndex + offset));
    List<Long> segmentPositions = index.listSegmentPositions();
    Runnable read =
        () -> {
          var entries = EntryReader.readEntries(directory, segmentPositions, positions, maxBytes);
          runCallback(bindToShard(shardId, () -> onRead.accept(entries)));
        };
    // A later deletion of these segments takes the same path, and so runs after the read.
    log.notifyWhenDurable(() -> runInBackground(readThread, read));
  }

  @Override
  public synchronized CheckpointWriter beginCheckpoint(
      int shardId, long checkpointIndex, byte[] header) {
    if (pendingCheckpoints.containsKey(shardId)) {
      throw new IllegalStateException("shard " + shardId + " has a checkpoint in progress");
    }
    long previousIndex = getShardOrEmpty(shardId).getCheckpointIndex();
    if (checkpointIndex < previousIndex) {
      throw new IllegalArgumentException(
          "index %d of shard %d is below that of its checkpoint, %d"
              .formatted(checkpointIndex, shardId, previousIndex));
    }
    PendingCheckpoint checkpoint = new PendingCheckpoint(shardId, checkpointIndex);
    pendingCheckpoints.put(shardId, checkpoint);
    checkpoint.write(header, () -> {});
    return checkpoint;
  }

  @Override
  public synchronized List<Integer> listShardsToCheckpoint() {
    long duePosition = Math.max(purgePosition, index.findLimitPosition(getDueWeight()));
    return index.listShardsBefore(duePosition).stream()
        .filter(shardId -> !pendingCheckpoints.containsKey(shardId))
        .toList();
  }

  @Override
  public synchronized List<Integer> listOverdueShards() {
    return index.listShardsBefore(
        index.findLimitPosition(Math.min(maxLogWeight, getDueWeight() * 3 / 2)));
  }

  @Override
  public DiskSpace measureSpace() {
    long freeBytes = spares.getByteCount() + measureUsableBytes();
    synchronized (this) {
      return new DiskSpace(
          freeBytes,
          index.getEndPosition() - index.getStartPosition(),
          index.getCheckpointBytes(),
          segmentWeight);
    }
  }

  @Override
  public synchronized void limitLog(long maxBytes) {
    boolean wasLimited = isLogLimited();
    maxLogWeight = maxBytes;
    if (!wasLimited && isLogLimited()) {
      runInBackground(readThread, spares::deleteAll);
    }
    // Refused writes append nothing that would end the segment.
    if (recovered && isLogLimited() && isSegmentFull()) {
      startSegment();
    }
  }

  private long measureUsableBytes() {
    return directory.getPath().toFile().getUsableSpace();
  }

  /** Returns the weight of the log beyond which shards are due. */
  private long getDueWeight() {
    return Math.min(index.getWeightLimit(minLogWeight), maxLogWeight / 5 * 4);
  }

  /** Returns whether the disk space keeps the log shorter than the checkpoints' cost would. */
  private boolean isLogLimited() {
    return getDueWeight() < index.getWeightLimit(minLogWeight);
  }

  private boolean isSegmentFull() {
    return index.getLastSegmentWeight() - segmentPreambleWeight
        >= Math.min(segmentWeight, maxLogWeight / 4);
  }

  @Override
  public synchronized void moveEntries(int shardId, long firstIndex, List<byte[]> entries) {
    DiskShardLog shard = getShardOrEmpty(shardId);
    if (firstIndex != shard.getFirstIndex()
        || firstIndex + entries.size() != shard.getNextIndex()) {
      throw new IllegalArgumentException(
          "the %d entries from index %d are not the log of shard %d"
              .formatted(entries.size(), firstIndex, shardId));
    }
    // Appending the first entry again would discard the others, and a crash could then lose them.
    for (int offset = 0; offset < entries.size(); offset++) {
      submitRecord(
          new DiskRecord(RecordType.COPY, shardId, firstIndex + offset, entries.get(offset)));
    }
    byte[] count = ByteBuffer.allocate(Integer.BYTES).putInt(entries.size()).array();
    submitRecord(new DiskRecord(RecordType.MOVE, shardId, firstIndex, count));
    deleteUnusedSegments();
  }

  @Override
  public synchronized void purge(long erasureEpoch, Runnable newOnPurged) {
    purgeErasureEpoch = Math.max(purgeErasureEpoch, erasureEpoch);
    purgePosition = index.getEndPosition();
    purgeCallbacks.add(newOnPurged);
    startSegment();
  }

  @Override
  public synchronized void deleteShard(int shardId, Runnable onDurable) {
    discardPendingCheckpoint(shardId);
    if (index.findShard(shardId) != null) {
      replaceCheckpoint(new DiskRecord(RecordType.DELETE, shardId, 0, new byte[0]));
    }
    log.notifyWhenDurable(bindToShard(shardId, onDurable));
  }

  @Override
  public synchronized void quarantineShard(Quarantine quarantine, Runnable onDurable) {
    int shardId = quarantine.shardId();
    discardPendingCheckpoint(shardId);
    QuarantinedReplica replica = new QuarantinedReplica(directory, index, quarantine);
    Runnable copy =
        () -> {
          if (!closed) {
            replica.writeCopy(checkpointBuffer, DiskBudget.MAX_RESERVE_SEGMENTS * segmentWeight);
            runCallback(bindToShard(shardId, () -> deleteShard(shardId, onDurable)));
          }
        };
    log.notifyWhenDurable(() -> runInBackground(checkpointThread, copy));
  }

  private void discardPendingCheckpoint(int shardId) {
    PendingCheckpoint checkpoint = pendingCheckpoints.get(shardId);
    if (checkpoint != null) {
      checkpoint.discard();
    }
  }

  /**
   * Makes the submitted appends durable, without running their callbacks, and releases the
   * directory. Call it on the loop, or once the loop no longer uses this object.
   */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (lock;
        bounds) {
      log.close();
      checkpointThread.close();
      readThread.close();
      boundsThread.close();
      pendingCheckpoints.values().forEach(checkpoint -> checkpoint.file.closeFile());
      if (!failed.get()) {
        bounds.sync();
      }
      if (measureUsableBytes() < segmentWeight) {
        // A restart waits for free space.
        spares.deleteAll();
      }
    }
  }

  private synchronized DiskShardLog getShardOrEmpty(int shardId) {
    if (!recovered) {
      throw new IllegalStateException("recover must be called first");
    }
    DiskShardLog shard = index.findShard(shardId);
    return shard == null ? new DiskShardLog() : shard;
  }

  private void submitRecord(DiskRecord record) {
    if (isSegmentFull()) {
      startSegment();
    }
    index.applyRecord(record);
    log.appendRecord(record);
  }

  private synchronized void startSegment() {
    index.addSegment(index.getEndPosition());
    log.startSegment(index.getEndPosition());
    for (Map.Entry<Integer, DiskShardLog> shard : index.getShards().entrySet()) {
      Checkpoint checkpoint = shard.getValue().getCheckpoint();
      if (checkpoint != null) {
        DiskRecord record = checkpoint.toRecord(shard.getKey());
        index.applyRecord(record);
        log.appendRecord(record);
      }
    }
    segmentPreambleWeight = index.getLastSegmentWeight();
    deleteUnusedSegments();
  }

  /** Submits a record that supersedes the shard's checkpoint, and deletes what it makes unused. */
  private void replaceCheckpoint(DiskRecord record) {
    Checkpoint previous = getShardOrEmpty(record.shardId()).getCheckpoint();
    submitRecord(record);
    if (previous != null) {
      Path file = directory.getCheckpoint(previous.fileId()).path();
      log.notifyWhenDurable(
          () -> runInBackground(checkpointThread, () -> DurableFiles.deleteFile(file)));
    }
    deleteUnusedSegments();
  }

  private void deleteUnusedSegments() {
    List<Long> positions = index.removeUnusedSegments();
    long startPosition = index.getStartPosition();
    // The log grows back to its limit, and by up to two thirds more during the next checkpoints.
    long segmentLimit = index.getWeightLimit(minLogWeight) * 5 / 3 / segmentWeight + 1;
    int spareLimit =
        isLogLimited() ? 0 : (int) Math.max(1, segmentLimit - index.listSegmentPositions().size());
    Runnable deletion =
        () -> {
          if (!positions.isEmpty()) {
            bounds.setStartPosition(startPosition);
            bounds.sync();
            positions.forEach(spares::addSegment);
          }
          spares.deleteSurplus(spareLimit);
        };
    log.notifyWhenDurable(() -> runInBackground(readThread, deletion));
    if (!purgeCallbacks.isEmpty() && startPosition >= purgePosition) {
      List<Runnable> callbacks = List.copyOf(purgeCallbacks);
      purgeCallbacks.clear();
      finishPurge(() -> callbacks.forEach(Runnable::run));
    }
  }

  /**
   * Deletes the files that are outside the log. Each step follows the earlier deletions of its
   * thread. The last step ends the current segment, which may be overwriting a spare.
   */
  private void finishPurge(Runnable onFinished) {
    Runnable endSegment =
        () -> {
          startSegment();
          log.notifyWhenDurable(onFinished);
        };
    Runnable deleteFiles =
        () -> {
          DurableFiles.syncPath(directory.getPath());
          deleteQuarantinedData();
          runCallback(endSegment);
        };
    Runnable deleteSpares =
        () -> {
          spares.deleteSurplus(0);
          runCallback(() -> runInBackground(checkpointThread, deleteFiles));
        };
    log.notifyWhenDurable(() -> runInBackground(readThread, deleteSpares));
  }

  private void deleteQuarantinedData() {
    Path nodeDirectory = directory.getPath().toAbsolutePath().resolveSibling(".");
    for (Path path : DurableFiles.listFiles(nodeDirectory)) {
      if (path.getFileName().toString().matches(QUARANTINE_PREFIX + "\\d+")) {
        DurableFiles.deleteTree(path);
      }
    }
    QuarantinedReplica.deleteCopies(nodeDirectory, purgeErasureEpoch);
    DurableFiles.syncPath(nodeDirectory);
  }

  private void runInBackground(ExecutorService thread, Runnable task) {
    if (!closed) {
      thread.execute(guardTask(task));
    }
  }

  private Runnable guardTask(Runnable task) {
    return () -> {
      try {
        if (!failed.get()) {
          task.run();
        }
      } catch (Throwable e) {
        reportFailure(e);
      }
    };
  }

  private void runCallback(Runnable callback) {
    runCallbacks(List.of(callback));
  }

  private Runnable bindToShard(int shardId, Runnable callback) {
    return new LoopCallback(getShardLoop.apply(shardId), callback);
  }

  private void runCallbacks(List<Runnable> callbacks) {
    Map<EventLoop, List<Runnable>> callbacksByLoop = new HashMap<>();
    for (Runnable callback : callbacks) {
      EventLoop target = callback instanceof LoopCallback bound ? bound.loop : loop;
      callbacksByLoop.computeIfAbsent(target, _ -> new ArrayList<>()).add(callback);
    }
    if (!closed) {
      callbacksByLoop.forEach((target, batch) -> target.execute(() -> runOnLoop(batch)));
    }
  }

  private void runOnLoop(List<Runnable> callbacks) {
    for (Runnable callback : callbacks) {
      if (closed || failed.get()) {
        return;
      }
      try {
        callback.run();
      } catch (RuntimeException e) {
        // One shard's defect must not cost the rest of the group their callbacks.
        loop.execute(
            () -> {
              throw e;
            });
      }
    }
  }

  private void reportFailure(Throwable cause) {
    if (failed.compareAndSet(false, true) && !closed) {
      loop.execute(() -> onFailure.accept(DiskException.fromThrowable(directory.getPath(), cause)));
    }
  }

  static ThreadFactory createThreadFactory(String name) {
    return Thread.ofPlatform().name("genlock-" + name).daemon().factory();
  }

  /** A checkpoint from its start until its record is submitted, or it is discarded. */
  private final class PendingCheckpoint implements CheckpointWriter {
    private final int shardId;
    private final long index;
    private final CheckpointFile file;
    private final List<Runnable> deferredAppends = new ArrayList<>();
    private boolean writable = true;
    private volatile boolean discarded;

    PendingCheckpoint(int shardId, long index) {
      this.shardId = shardId;
      this.index = index;
      file = new CheckpointFile(directory, nextCheckpointId++, checkpointBuffer);
    }

    @Override
    public void write(byte[] chunk, Runnable onWritten) {
      checkWritable();
      DiskRecord record = new DiskRecord(RecordType.CHUNK, shardId, index, chunk);
      runInBackground(
          checkpointThread,
          () -> {
            if (!discarded) {
              file.writeRecord(record);
              runUnlessDiscarded(onWritten);
            }
          });
    }

    @Override
    public void finish(long tableFileBytes, Runnable onDurable) {
      checkWritable();
      writable = false;
      runInBackground(
          checkpointThread,
          () -> {
            if (!discarded) {
              Checkpoint checkpoint = file.finishFile(index, tableFileBytes);
              runUnlessDiscarded(() -> commit(checkpoint, onDurable));
            }
          });
    }

    private void commit(Checkpoint checkpoint, Runnable onDurable) {
      synchronized (DiskStorage.this) {
        pendingCheckpoints.remove(shardId);
        replaceCheckpoint(checkpoint.toRecord(shardId));
      }
      DiskShardLog shard = getShardOrEmpty(shardId);
      log.notifyWhenDurable(
          bindToShard(
              shardId,
              () -> {
                // A shard that was deleted meanwhile has another DiskShardLog.
                if (getShardOrEmpty(shardId).equals(shard)) {
                  onDurable.run();
                }
              }));
      deferredAppends.forEach(Runnable::run);
    }

    private void discard() {
      writable = false;
      discarded = true;
      synchronized (DiskStorage.this) {
        pendingCheckpoints.remove(shardId);
      }
      runInBackground(checkpointThread, file::deleteFile);
    }

    private void runUnlessDiscarded(Runnable callback) {
      runCallback(
          bindToShard(
              shardId,
              () -> {
                if (!discarded) {
                  callback.run();
                }
              }));
    }

    private void checkWritable() {
      if (!writable) {
        throw new IllegalStateException("the checkpoint of shard " + shardId + " has ended");
      }
    }
  }
}
