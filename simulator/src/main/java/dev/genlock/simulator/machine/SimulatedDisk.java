package dev.genlock.simulator.machine;

import dev.genlock.store.disk.DiskSpace;
import dev.genlock.store.disk.ShardDisk;
import dev.genlock.store.file.RowFileIo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The durable contents of one disk, which outlive processes. A change becomes durable after a
 * random delay, and a crash keeps a random prefix of each shard's changes that were not yet
 * durable. A torn change is lost, and after a failed sync nothing more becomes durable or is
 * reported until the next process recovers the disk. Logs are kept short, so that checkpoints and
 * snapshots are frequent.
 */
public final class SimulatedDisk {
  private static final long CHECKPOINT_SYNC_BYTES = 1 << 20;
  private static final DiskSpace UNLIMITED_SPACE = new DiskSpace(1L << 50, 0, 0, 64 << 20);

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final String diskId;
  private final long maxSyncNanos;
  private final int maxLogLength;
  private final SortedMap<Integer, ShardState> shards = new TreeMap<>();
  private final SortedMap<Long, List<byte @Nullable []>> rowFiles = new TreeMap<>();
  private final List<QuarantinedShard> quarantinedShards = new ArrayList<>();
  private final List<SimulatedRowFiles> openRowFiles = new ArrayList<>();
  private @Nullable Handle newestHandle;
  private @Nullable String clusterId;
  private long stalledUntilNanos;
  private long extraSyncNanos;
  private boolean syncsEachChunk = true;
  private @Nullable WriteFault writeFault;
  private @Nullable Capacity capacity;

  private record Capacity(long byteCount, long segmentBytes, Runnable onFull) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Checkpoint(long index, byte[] header, List<byte[]> chunks) {}

  private record ShardState(@Nullable Checkpoint checkpoint, PSortedMap<Long, byte[]> entries) {
    static final ShardState EMPTY = new ShardState(null, TreePMap.empty());

    long getLastIndex() {
      return entries.isEmpty() ? (checkpoint == null ? 0 : checkpoint.index) : entries.lastKey();
    }

    List<byte[]> listContents() {
      List<byte[]> contents = new ArrayList<>(entries.values());
      contents.addAll(checkpoint == null ? List.of() : checkpoint.chunks);
      return contents;
    }
  }

  private record QuarantinedShard(long erasedEpoch, List<byte[]> contents) {}

  private record Purge(long erasureEpoch, Runnable onPurged) {}

  private record Change(Runnable persist, Runnable onDurable) {}

  /** A start has met a damaged or missing file. */
  public static final class CorruptionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CorruptionException(String message) {
      super(message);
    }
  }

  /** Creates an empty disk. */
  public SimulatedDisk(Scheduler scheduler, String diskId, long maxSyncNanos, int maxLogLength) {
    this.scheduler = scheduler;
    this.random = scheduler.splitRandom();
    this.diskId = diskId;
    this.maxSyncNanos = maxSyncNanos;
    this.maxLogLength = maxLogLength;
  }

  /** Returns a disk with the same id and the current durable contents, like a restored backup. */
  public SimulatedDisk copy() {
    SimulatedDisk copy = new SimulatedDisk(scheduler, diskId, maxSyncNanos, maxLogLength);
    copy.shards.putAll(shards);
    copy.rowFiles.putAll(rowFiles);
    copy.quarantinedShards.addAll(quarantinedShards);
    copy.clusterId = clusterId;
    return copy;
  }

  /** Returns every durable entry and checkpoint chunk, and every block of a row file. */
  public List<byte[]> listContents() {
    List<byte[]> contents = new ArrayList<>();
    shards.values().forEach(shard -> contents.addAll(shard.listContents()));
    quarantinedShards.forEach(shard -> contents.addAll(shard.contents));
    Stream.concat(
            rowFiles.values().stream(),
            openRowFiles.stream().flatMap(files -> files.getTemporaryFiles().stream()))
        .forEach(blocks -> blocks.stream().filter(Objects::nonNull).forEach(contents::add));
    return contents;
  }

  /** Returns the ids of the committed row files, without those that only a crash would restore. */
  public List<Long> listRowFiles() {
    return rowFiles.keySet().stream()
        .filter(id -> openRowFiles.stream().noneMatch(files -> files.hasDeleted(id)))
        .toList();
  }

  /** Damages one random block of a committed row file, or deletes the file. */
  public void damageRowFile(long fileId) {
    List<byte @Nullable []> blocks =
        new ArrayList<byte @Nullable []>(Objects.requireNonNull(rowFiles.remove(fileId)));
    if (random.nextBoolean()) {
      blocks.set(random.nextInt(blocks.size()), null);
      rowFiles.put(fileId, blocks);
    }
  }

  /** Damages block {@code blockIndex} of each committed row file that has one. */
  public void damageBlocks(int blockIndex) {
    rowFiles.replaceAll(
        (_, oldBlocks) -> {
          List<byte @Nullable []> blocks = new ArrayList<byte @Nullable []>(oldBlocks);
          if (blockIndex < blocks.size()) {
            blocks.set(blockIndex, null);
          }
          return blocks;
        });
  }

  /** Gives {@code loop} access to the row files. Its process must have called {@link #open}. */
  public RowFileIo openRowFiles(SimulatedLoop loop) {
    openRowFiles.add(
        new SimulatedRowFiles(
            scheduler, random, loop, Objects.requireNonNull(newestHandle), rowFiles));
    return openRowFiles.getLast();
  }

  /**
   * Limits the disk's contents to {@code byteCount} bytes. A write beyond that is torn.
   *
   * @param segmentBytes scales the node's reserves
   * @param onFull must stop the process
   */
  public void setCapacity(long byteCount, long segmentBytes, Runnable onFull) {
    capacity = new Capacity(byteCount, segmentBytes, onFull);
  }

  /** Returns the size of all contents, including the checkpoints in progress. */
  public long measureUsedBytes() {
    long byteCount = measureLogBytes() + measureCheckpointBytes();
    for (long fileId : listRowFiles()) {
      byteCount += sumLengths(Objects.requireNonNull(rowFiles.get(fileId)));
    }
    for (SimulatedRowFiles files : openRowFiles) {
      byteCount += files.getTemporaryFiles().stream().mapToLong(SimulatedDisk::sumLengths).sum();
    }
    if (newestHandle != null) {
      byteCount +=
          newestHandle.writers.values().stream()
              .mapToLong(writer -> sumLengths(writer.checkpoint.chunks))
              .sum();
    }
    return byteCount;
  }

  private long measureLogBytes() {
    return shards.values().stream().mapToLong(shard -> sumLengths(shard.entries.values())).sum();
  }

  private long measureCheckpointBytes() {
    return shards.values().stream()
        .mapToLong(shard -> shard.checkpoint == null ? 0 : sumLengths(shard.checkpoint.chunks))
        .sum();
  }

  private static long sumLengths(Collection<? extends byte @Nullable []> arrays) {
    long byteCount = 0;
    for (byte[] bytes : arrays) {
      byteCount += bytes == null ? 0 : bytes.length;
    }
    return byteCount;
  }

  /** Delays every sync until {@code durationNanos} from now. */
  public void stall(long durationNanos) {
    stalledUntilNanos = Math.max(stalledUntilNanos, scheduler.getNowNanos() + durationNanos);
  }

  /** Makes every later sync take {@code delayNanos} longer. */
  public void slowDown(long delayNanos) {
    extraSyncNanos = delayNanos;
  }

  /** Sets or, with null, cancels the fault of a later write. */
  public void setWriteFault(@Nullable WriteFault fault) {
    writeFault = fault;
  }

  /**
   * Opens the disk for the process of {@code loop}, until that process stops. {@code getShardLoop}
   * returns the loop that owns a shard id.
   */
  public ShardDisk open(SimulatedLoop loop, IntFunction<SimulatedLoop> getShardLoop) {
    Handle handle = new Handle(loop, getShardLoop);
    newestHandle = handle;
    openRowFiles.clear();
    loop.process.addStopAction(handle::crash);
    return handle;
  }

  private ShardState getShard(int shardId) {
    return shards.getOrDefault(shardId, ShardState.EMPTY);
  }

  /**
   * Makes checkpoints sync as rarely as real ones. Until then each of their tiny chunks takes a
   * sync, which lets faults and writes overlap them, but can limit the disk to 15 KB/s.
   */
  public void stopSyncingEachChunk() {
    syncsEachChunk = false;
  }

  private long drawDelayNanos() {
    return getRemainingStallNanos()
        + extraSyncNanos
        + random.nextLong(maxSyncNanos / 10, maxSyncNanos);
  }

  private final class Handle implements ShardDisk, SimulatedRowFiles.Device {
    private final SimulatedLoop loop;
    private final IntFunction<SimulatedLoop> getShardLoop;
    private final SortedMap<Integer, ArrayDeque<Change>> unsyncedChanges = new TreeMap<>();
    private final Map<Integer, Writer> writers = new HashMap<>();
    private boolean failed;
    private boolean torn;
    private long maxLogBytes = Long.MAX_VALUE;

    /** For each shard that a purge waits for, the last index that must leave its log. */
    private final Map<Integer, Long> purgeIndexes = new HashMap<>();

    /** The callbacks of the running purge, and of those that follow it. */
    private final ArrayDeque<Purge> purges = new ArrayDeque<>();

    Handle(SimulatedLoop loop, IntFunction<SimulatedLoop> getShardLoop) {
      this.getShardLoop = getShardLoop;
      this.loop = loop;
    }

    @Override
    public String getDiskId() {
      return diskId;
    }

    @Override
    public @Nullable String getClusterId() {
      return clusterId;
    }

    @Override
    public void saveClusterId(String newClusterId) {
      if (beginWrite(WriteFault.Kind.IDENTITY)) {
        clusterId = newClusterId;
      }
    }

    @Override
    public void recover(RecoveryVisitor visitor) {
      shards.forEach(
          (shardId, shard) -> {
            if (!visitor.includesShard(shardId)) {
              return;
            }
            Checkpoint checkpoint = shard.checkpoint;
            if (checkpoint != null) {
              scheduler.incrementCounter("disk.checkpoint_recovered");
              visitor.onCheckpoint(shardId, checkpoint.index, checkpoint.header);
              checkpoint.chunks.forEach(chunk -> visitor.onChunk(shardId, chunk));
            }
            shard.entries.forEach((index, entry) -> visitor.onEntry(shardId, index, entry));
          });
    }

    @Override
    public void append(int shardId, long index, byte[] entry, Runnable onDurable) {
      submitChange(
          WriteFault.Kind.ENTRY,
          shardId,
          new Change(() -> persistEntry(shardId, index, entry), onDurable));
    }

    private void persistEntry(int shardId, long index, byte[] entry) {
      ShardState shard = getShard(shardId);
      long checkpointIndex = shard.checkpoint == null ? 0 : shard.checkpoint.index;
      if (index <= checkpointIndex || index > shard.getLastIndex() + 1) {
        throw new IllegalStateException(
            "%s: shard %d appends index %d, but its checkpoint is at %d and its log ends at %d"
                .formatted(diskId, shardId, index, checkpointIndex, shard.getLastIndex()));
      }
      PSortedMap<Long, byte[]> entries = shard.entries;
      if (index <= shard.getLastIndex()) {
        scheduler.incrementCounter("disk.log_truncated");
        entries = entries.headMap(index);
      }
      shards.put(shardId, new ShardState(shard.checkpoint, entries.plus(index, entry)));
    }

    @Override
    public void readEntries(
        int shardId, long firstIndex, long lastIndex, int maxBytes, Consumer<List<byte[]>> onRead) {
      scheduler.incrementCounter("disk.log_read");
      scheduler.schedule(
          drawDelayNanos(),
          () -> {
            List<byte[]> entries = new ArrayList<>();
            int remainingBytes = maxBytes;
            for (long index = firstIndex; index <= lastIndex; index++) {
              byte[] entry = getShard(shardId).entries.get(index);
              if (entry == null || (entry.length > remainingBytes && !entries.isEmpty())) {
                break;
              }
              entries.add(entry);
              remainingBytes -= entry.length;
            }
            runCallback(shardId, () -> onRead.accept(entries));
          });
    }

    @Override
    public CheckpointWriter beginCheckpoint(int shardId, long index, byte[] header) {
      Writer writer = new Writer(shardId, new Checkpoint(index, header, new ArrayList<>()));
      if (writers.put(shardId, writer) != null) {
        throw new IllegalStateException(diskId + ": shard " + shardId + " has two checkpoints");
      }
      return writer;
    }

    @Override
    public List<Integer> listShardsToCheckpoint() {
      List<Integer> shardIds = new ArrayList<>();
      shards.forEach(
          (shardId, shard) -> {
            if (isDue(shard, 1) || purgeIndexes.containsKey(shardId)) {
              shardIds.add(shardId);
            }
          });
      shardIds.sort(Comparator.comparingInt(shardId -> -getShard(shardId).entries.size()));
      return shardIds;
    }

    @Override
    public List<Integer> listOverdueShards() {
      return shards.keySet().stream().filter(shardId -> isDue(getShard(shardId), 2)).toList();
    }

    /**
     * On a disk with a capacity, only the node's limit shortens the logs, as on a small real one.
     */
    private boolean isDue(ShardState shard, int lengthFactor) {
      return capacity == null
          ? shard.entries.size() > lengthFactor * maxLogLength
          : !shard.entries.isEmpty() && measureLogBytes() > maxLogBytes;
    }

    @Override
    public DiskSpace measureSpace() {
      return capacity == null
          ? UNLIMITED_SPACE
          : new DiskSpace(
              Math.max(0, capacity.byteCount - measureUsedBytes()),
              measureLogBytes(),
              measureCheckpointBytes(),
              capacity.segmentBytes);
    }

    @Override
    public void limitLog(long maxBytes) {
      maxLogBytes = maxBytes;
    }

    /** Each simulated shard has a log of its own. */
    @Override
    public void moveEntries(int shardId, long firstIndex, List<byte[]> entries) {}

    @Override
    public void purge(long erasureEpoch, Runnable onPurged) {
      purges.add(new Purge(erasureEpoch, onPurged));
      if (purges.size() == 1) {
        startPurge();
      }
    }

    private void startPurge() {
      Set<Integer> shardIds = new TreeSet<>(shards.keySet());
      shardIds.addAll(unsyncedChanges.keySet());
      for (int shardId : shardIds) {
        purgeIndexes.put(shardId, Long.MAX_VALUE);
        Runnable recordIndex = () -> purgeIndexes.put(shardId, getShard(shardId).getLastIndex());
        submitChange(WriteFault.Kind.DELETION, shardId, new Change(recordIndex, () -> {}));
      }

      checkPurge();
    }

    private void checkPurge() {
      purgeIndexes
          .entrySet()
          .removeIf(
              last ->
                  last.getValue() < Long.MAX_VALUE
                      && getShard(last.getKey()).entries.floorKey(last.getValue()) == null);
      if (!purges.isEmpty() && purgeIndexes.isEmpty()) {
        scheduler.incrementCounter("disk.purged");
        Purge purge = purges.remove();
        quarantinedShards.removeIf(shard -> shard.erasedEpoch < purge.erasureEpoch);
        loop.execute(purge.onPurged);
        if (!purges.isEmpty()) {
          startPurge();
        }
      }
    }

    @Override
    public void deleteShard(int shardId, Runnable onDurable) {
      scheduler.incrementCounter("disk.shard_deleted");
      writers.remove(shardId);
      submitChange(
          WriteFault.Kind.DELETION, shardId, new Change(() -> shards.remove(shardId), onDurable));
    }

    @Override
    public void quarantineShard(Quarantine quarantine, Runnable onDurable) {
      scheduler.incrementCounter("disk.shard_quarantined");
      int shardId = quarantine.shardId();
      writers.remove(shardId);
      Runnable copy =
          () -> {
            List<byte[]> contents = getShard(shardId).listContents();
            for (long fileId : quarantine.rowFileIds()) {
              rowFiles.getOrDefault(fileId, List.of()).stream()
                  .filter(Objects::nonNull)
                  .forEach(contents::add);
            }
            quarantinedShards.add(new QuarantinedShard(quarantine.erasedEpoch(), contents));
          };
      submitChange(
          WriteFault.Kind.DELETION,
          shardId,
          new Change(copy, () -> deleteShard(shardId, onDurable)));
    }

    @Override
    public boolean hasFailed() {
      return failed;
    }

    @Override
    public long drawDelayNanos() {
      return SimulatedDisk.this.drawDelayNanos();
    }

    @Override
    public boolean beginWrite(WriteFault.Kind kind) {
      if (!loop.process.isRunning()) {
        return false;
      }
      WriteFault fault =
          capacity != null && measureUsedBytes() > capacity.byteCount
              ? new WriteFault(Set.of(kind), true, capacity.onFull)
              : writeFault;
      if (fault != null && !failed && fault.kinds().contains(kind)) {
        writeFault = null;
        failed = true;
        torn = fault.torn();
        fault.inject(scheduler, "disk", kind);
      }
      return !torn;
    }

    private void runCallback(int shardId, Runnable callback) {
      if (!failed) {
        getShardLoop.apply(shardId).execute(callback);
      }
    }

    private void submitChange(WriteFault.Kind kind, int shardId, Change change) {
      if (!beginWrite(kind)) {
        return;
      }
      ArrayDeque<Change> queue = unsyncedChanges.computeIfAbsent(shardId, _ -> new ArrayDeque<>());
      queue.add(change);
      scheduler.schedule(
          drawDelayNanos(),
          () -> {
            Change oldest = failed ? null : queue.poll();
            if (oldest != null) {
              oldest.persist.run();
              getShardLoop.apply(shardId).execute(oldest.onDurable);
              checkPurge();
            }
          });
    }

    private void crash() {
      for (ArrayDeque<Change> queue : unsyncedChanges.values()) {
        // After a failed sync, recovery rewrites whatever the page cache still holds.
        while (!queue.isEmpty() && random.nextInt(3) < (failed && !torn ? 2 : 1)) {
          queue.remove().persist.run();
        }
        queue.forEach(_ -> scheduler.incrementCounter("disk.unsynced_change_lost"));
        queue.clear();
      }
    }

    private final class Writer implements CheckpointWriter {
      private final int shardId;
      private final Checkpoint checkpoint;
      private long unsyncedBytes;

      Writer(int shardId, Checkpoint checkpoint) {
        this.shardId = shardId;
        this.checkpoint = checkpoint;
      }

      @Override
      public void write(byte[] chunk, Runnable onWritten) {
        if (beginWrite(WriteFault.Kind.CHECKPOINT_CHUNK)) {
          checkpoint.chunks.add(chunk);
          unsyncedBytes += chunk.length;
          boolean syncs = syncsEachChunk || unsyncedBytes >= CHECKPOINT_SYNC_BYTES;
          unsyncedBytes = syncs ? 0 : unsyncedBytes;
          scheduler.schedule(syncs ? drawDelayNanos() : 0, () -> runCallback(shardId, onWritten));
        }
      }

      @Override
      public void finish(long tableFileBytes, Runnable onDurable) {
        if (writers.remove(shardId, this)) {
          submitChange(
              WriteFault.Kind.CHECKPOINT_END, shardId, new Change(this::persist, onDurable));
        }
      }

      private void persist() {
        ShardState shard = getShard(shardId);
        boolean isSnapshot = checkpoint.index > shard.getLastIndex();
        scheduler.incrementCounter(isSnapshot ? "disk.snapshot_installed" : "disk.checkpoint");
        shards.put(
            shardId, new ShardState(checkpoint, shard.entries.tailMap(checkpoint.index + 1)));
      }
    }
  }

  public long getRemainingStallNanos() {
    return Math.max(0, stalledUntilNanos - scheduler.getNowNanos());
  }
}
