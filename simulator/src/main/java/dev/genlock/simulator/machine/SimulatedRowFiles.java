package dev.genlock.simulator.machine;

import dev.genlock.store.file.RowFileIo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One loop's row files on a {@link SimulatedDisk}. A crash loses the temporary files, may commit
 * some files of an unfinished commit, and may undo the deletions since the last one. Of the blocks
 * that were added to a committed file after its last sync, it keeps any number.
 */
final class SimulatedRowFiles implements RowFileIo {
  private static final ScrubPace SCRUB_PACE = new ScrubPace(1_000_000, 1_500_000_000);

  /** The state that the files share with the log of their process. */
  interface Device {
    /** Returns whether the write is complete, although its sync may fail. */
    boolean beginWrite(WriteFault.Kind kind);

    boolean hasFailed();

    long drawDelayNanos();
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final SimulatedLoop loop;
  private final Device device;

  /** A damaged block is null. */
  private final Map<Long, List<byte @Nullable []>> committedFiles;

  private final Map<Long, List<byte @Nullable []>> temporaryFiles = new HashMap<>();
  private final List<Long> unsyncedDeletions = new ArrayList<>();
  private final Map<Long, Integer> syncedBlockCountsByFileId = new TreeMap<>();
  private final List<Long> committingIds = new ArrayList<>();
  private final ArrayDeque<Runnable> operations = new ArrayDeque<>();
  private long idleNanos;
  private long queuedBytes;

  SimulatedRowFiles(
      Scheduler scheduler,
      RandomGenerator random,
      SimulatedLoop loop,
      Device device,
      Map<Long, List<byte @Nullable []>> committedFiles) {
    this.scheduler = scheduler;
    this.random = random;
    this.loop = loop;
    this.device = device;
    this.committedFiles = committedFiles;
    loop.process.addStopAction(this::crash);
  }

  boolean hasDeleted(long fileId) {
    return unsyncedDeletions.contains(fileId);
  }

  Collection<List<byte @Nullable []>> getTemporaryFiles() {
    return temporaryFiles.values();
  }

  @Override
  public void appendBlock(Block block, byte[] bytes, int offset) {
    byte[] rows = Arrays.copyOfRange(bytes, offset, offset + block.length());
    if (device.beginWrite(WriteFault.Kind.CHECKPOINT_CHUNK)) {
      if (block.index() == 0 || temporaryFiles.containsKey(block.fileId())) {
        temporaryFiles.computeIfAbsent(block.fileId(), _ -> new ArrayList<>()).add(rows);
      } else {
        setBlockCount(block.fileId(), block.index()).add(rows);
      }
      queuedBytes += rows.length;
      submitOperation(0, () -> queuedBytes -= rows.length);
    }
  }

  @Override
  public void readBlock(Block block, Consumer<byte @Nullable []> onRead) {
    byte[] rows = findBlock(block);
    if (rows == null) {
      scheduler.incrementCounter("disk.damaged_block_read");
    }
    submitOperation(0, () -> loop.execute(() -> onRead.accept(rows)));
  }

  @Override
  public void readBlocks(List<Block> blocks, Consumer<byte[]> consumer) {
    scheduler.incrementCounter("disk.table_file_recovered");
    for (Block block : blocks) {
      byte[] rows = findBlock(block);
      if (rows == null) {
        throw new SimulatedDisk.CorruptionException(block + " is damaged or missing");
      }
      consumer.accept(rows);
    }
  }

  @Override
  public void commitFiles(List<Long> fileIds, Runnable onDurable) {
    if (!device.beginWrite(WriteFault.Kind.CHECKPOINT_END)) {
      return;
    }
    committingIds.addAll(fileIds);
    fileIds.forEach(
        id -> syncedBlockCountsByFileId.put(id, temporaryFiles.getOrDefault(id, List.of()).size()));
    submitOperation(
        device.drawDelayNanos(),
        () -> {
          fileIds.forEach(this::commitFile);
          committingIds.removeAll(fileIds);
          unsyncedDeletions.forEach(committedFiles::remove);
          unsyncedDeletions.clear();
          loop.execute(onDurable);
        });
  }

  @Override
  public void syncFile(long fileId, Runnable onDurable) {
    if (!device.beginWrite(WriteFault.Kind.CHECKPOINT_END)) {
      return;
    }
    int blockCount =
        temporaryFiles.getOrDefault(fileId, committedFiles.getOrDefault(fileId, List.of())).size();
    submitOperation(
        device.drawDelayNanos(),
        () -> {
          scheduler.incrementCounter("disk.file_synced");
          syncedBlockCountsByFileId.put(fileId, blockCount);
          loop.execute(onDurable);
        });
  }

  @Override
  public void deleteFile(long fileId) {
    submitOperation(
        0,
        () -> {
          if (temporaryFiles.remove(fileId) == null && random.nextBoolean()) {
            unsyncedDeletions.add(fileId);
          } else {
            committedFiles.remove(fileId);
          }
        });
  }

  @Override
  public void deleteOtherBlocks(Collection<Block> lastBlocks) {
    if (committedFiles.keySet().retainAll(lastBlocks.stream().map(Block::fileId).toList())) {
      scheduler.incrementCounter("disk.unreferenced_file_deleted");
    }
    for (Block last : lastBlocks) {
      if (committedFiles.getOrDefault(last.fileId(), List.of()).size() > last.index() + 1) {
        scheduler.incrementCounter("disk.unreferenced_block_deleted");
        setBlockCount(last.fileId(), last.index() + 1);
      }
    }
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  /** A blocked loop does not advance the virtual time. */
  @Override
  public void awaitWrites() {}

  @Override
  public ScrubPace getScrubPace() {
    return SCRUB_PACE;
  }

  private byte @Nullable [] findBlock(Block block) {
    List<byte @Nullable []> file =
        temporaryFiles.getOrDefault(block.fileId(), committedFiles.get(block.fileId()));
    byte[] rows =
        file == null || block.index() >= file.size() || unsyncedDeletions.contains(block.fileId())
            ? null
            : file.get(block.index());
    return rows == null ? null : rows.clone();
  }

  /** Cuts off a committed file or pads it with damage, in a new list: disk copies share the old. */
  private List<byte @Nullable []> setBlockCount(long fileId, int blockCount) {
    List<byte @Nullable []> oldBlocks = committedFiles.getOrDefault(fileId, List.of());
    List<byte @Nullable []> blocks = new ArrayList<>();
    for (int index = 0; index < blockCount; index++) {
      blocks.add(index < oldBlocks.size() ? oldBlocks.get(index) : null);
    }
    committedFiles.put(fileId, blocks);
    return blocks;
  }

  private void commitFile(long fileId) {
    List<byte @Nullable []> file = temporaryFiles.remove(fileId);
    if (file != null) {
      scheduler.incrementCounter("disk.file_committed");
      committedFiles.put(fileId, file);
    }
  }

  /** Operations end in order. Reads and writes take no sync, but wait for a stalled one. */
  private void submitOperation(long delayNanos, Runnable operation) {
    operations.add(operation);
    long nowNanos = scheduler.getNowNanos();
    idleNanos = Math.max(idleNanos, nowNanos + delayNanos + random.nextLong(1_000_000));
    scheduler.schedule(
        idleNanos - nowNanos,
        () -> {
          if (!operations.isEmpty() && !device.hasFailed()) {
            operations.remove().run();
          }
        });
  }

  private void crash() {
    committingIds.stream().filter(_ -> random.nextBoolean()).forEach(this::commitFile);
    unsyncedDeletions.stream().filter(_ -> random.nextBoolean()).forEach(committedFiles::remove);
    syncedBlockCountsByFileId.forEach(
        (fileId, syncedCount) -> {
          int blockCount = committedFiles.getOrDefault(fileId, List.of()).size();
          if (blockCount > syncedCount) {
            setBlockCount(fileId, random.nextInt(syncedCount, blockCount + 1));
          }
        });
    unsyncedDeletions.clear();
    temporaryFiles.clear();
    operations.clear();
  }
}
