package dev.genlock.store.replication;

import dev.genlock.store.file.RowFile;
import dev.genlock.store.file.RowFileIo;
import dev.genlock.store.state.EntryRecord;
import dev.genlock.store.state.LogEntry;
import dev.genlock.store.state.ShardState;
import dev.genlock.store.state.StagedBlock;
import dev.genlock.store.state.StagedFileWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The log entries on a voter's disk. An entry's staged rows go to row files first, and its {@link
 * EntryRecord} enters the node's log once they are durable. Each file is kept for as long as a
 * start could find a record that refers to it.
 */
final class EntryStore {
  private final ShardState state;
  private final ReplicaContext context;
  private final StagedFileWriter writer;

  /** Has the entries after the durable checkpoint that have blocks. */
  private final TreeMap<Long, List<StagedBlock>> blocksByIndex = new TreeMap<>();

  /** The blocks of discarded entries, by the append that replaces them and is not yet durable. */
  private final ArrayDeque<List<StagedBlock>> discardedBlocks = new ArrayDeque<>(0);

  /** The calls of the disk, of which the first waits for its files. */
  private final ArrayDeque<OrderedTask> orderedTasks = new ArrayDeque<>(0);

  private long deletionCount;

  private static final class OrderedTask {
    final Runnable task;
    boolean awaitsFiles;

    OrderedTask(Runnable task) {
      this.task = task;
    }
  }

  EntryStore(ShardState state, ReplicaContext context) {
    this.state = state;
    this.context = context;
    writer = new StagedFileWriter(state);
  }

  List<StagedBlock> getBlocks(long index) {
    return blocksByIndex.getOrDefault(index, List.of());
  }

  /** Saves {@code entry}, and discards the entries at or after its index. */
  void append(LogEntry entry, Runnable onDurable) {
    Runnable callback = discardEntries(entry.getIndex(), onDurable);
    List<StagedBlock> blocks = writer.writeBlocks(entry);
    addBlocks(entry.getIndex(), blocks);
    byte[] record = EntryRecord.encode(entry, blocks);
    long erasedEpoch = state.getErasedEpoch();
    if (!blocks.isEmpty()) {
      context.purger.recordWrite(state.getErasedEpoch());
    }
    context.appendedBytes += record.length;
    runInOrder(
        blocks.isEmpty() ? List.of() : blocks.stream().map(StagedBlock::file).distinct().toList(),
        () -> {
          context.purger.recordWrite(erasedEpoch);
          context.disk.append(state.getShardId(), entry.getIndex(), record, callback);
        });
  }

  /** Returns the entry of a record that a start has found. It blocks to read the staged rows. */
  LogEntry recoverEntry(byte[] bytes) {
    EntryRecord record = new EntryRecord(bytes);
    addBlocks(record.getEntry().getIndex(), record.recoverBlocks(state.getFiles()));
    return record.getEntry();
  }

  /** See {@code ShardDisk#moveEntries}. */
  void moveEntries(List<LogEntry> entries) {
    context.disk.moveEntries(
        state.getShardId(),
        entries.getFirst().getIndex(),
        entries.stream()
            .map(entry -> EntryRecord.encode(entry, getBlocks(entry.getIndex())))
            .toList());
  }

  /**
   * As {@code ShardDisk#readEntries}. The list is also empty if a file is damaged. It follows all
   * earlier appends, because the disk has a discarded entry until it is given the replacement.
   */
  void readEntries(long firstIndex, long lastIndex, int maxBytes, Consumer<List<LogEntry>> onRead) {
    runAfterAppends(
        () ->
            context.disk.readEntries(
                state.getShardId(),
                firstIndex,
                limitLastIndex(firstIndex, lastIndex, maxBytes),
                maxBytes,
                records -> readBlocks(records.stream().map(EntryRecord::new).toList(), onRead)));
  }

  /** Runs {@code task} once the node's log has been given all earlier entries. */
  void runAfterAppends(Runnable task) {
    runInOrder(List.of(), task);
  }

  /** Returns whether a start would replay an entry up to {@code index} from a damaged file. */
  boolean hasDamagedFile(long index) {
    return blocksByIndex.headMap(index, true).values().stream()
        .flatMap(List::stream)
        .anyMatch(block -> block.file().isDamaged());
  }

  /** Releases the files of the entries that the durable checkpoint at {@code index} replaces. */
  void handleCheckpoint(long index) {
    releaseFiles(removeBlocks(blocksByIndex.headMap(index, true).values()));
  }

  /** Returns the files to which an entry on the disk may refer. */
  Stream<RowFile> streamFiles() {
    return Stream.concat(blocksByIndex.values().stream(), discardedBlocks.stream())
        .flatMap(List::stream)
        .map(StagedBlock::file);
  }

  /** Forgets all entries. The result releases their files once the shard's deletion is durable. */
  Runnable deleteEntries() {
    deletionCount++;
    orderedTasks.clear();
    writer.closeFiles();
    List<StagedBlock> blocks = removeBlocks(blocksByIndex.values());
    blocks.addAll(removeBlocks(discardedBlocks));
    return () -> releaseFiles(blocks);
  }

  private void addBlocks(long index, List<StagedBlock> blocks) {
    if (!blocks.isEmpty()) {
      blocksByIndex.put(index, blocks);
    }
  }

  /** Returns the callback of the append at {@code index}. */
  private Runnable discardEntries(long index, Runnable onDurable) {
    if (blocksByIndex.ceilingKey(index) == null) {
      return onDurable;
    }
    writer.closeFiles();
    discardedBlocks.add(removeBlocks(blocksByIndex.tailMap(index).values()));
    discardedBlocks.getLast().forEach(block -> block.file().markUnusedRows());
    long expectedDeletionCount = deletionCount;
    return () -> {
      if (deletionCount == expectedDeletionCount) {
        releaseFiles(discardedBlocks.remove());
      }
      onDurable.run();
    };
  }

  private void runInOrder(List<RowFile> files, Runnable task) {
    if (files.isEmpty() && orderedTasks.isEmpty()) {
      task.run();
      return;
    }
    OrderedTask ordered = new OrderedTask(task);
    ordered.awaitsFiles = !files.isEmpty();
    orderedTasks.add(ordered);
    if (ordered.awaitsFiles) {
      state
          .getFiles()
          .syncFiles(
              files,
              () -> {
                ordered.awaitsFiles = false;
                while (!orderedTasks.isEmpty() && !orderedTasks.getFirst().awaitsFiles) {
                  orderedTasks.remove().task.run();
                }
              });
    }
  }

  /** Returns the last entry up to which the blocks fit in {@code maxBytes}, or the first entry. */
  private long limitLastIndex(long firstIndex, long lastIndex, int maxBytes) {
    long byteCount = 0;
    for (Map.Entry<Long, List<StagedBlock>> entry : blocksByIndex.tailMap(firstIndex).entrySet()) {
      byteCount += entry.getValue().stream().mapToInt(block -> block.address().length()).sum();
      if (byteCount > maxBytes || entry.getKey() > lastIndex) {
        return Math.min(lastIndex, Math.max(firstIndex, entry.getKey() - 1));
      }
    }
    return lastIndex;
  }

  private void readBlocks(List<EntryRecord> records, Consumer<List<LogEntry>> onRead) {
    List<LogEntry> entries = new ArrayList<>(records.stream().map(EntryRecord::getEntry).toList());
    int[] remainingCount = {1};
    Runnable countDown =
        () -> {
          if (--remainingCount[0] == 0) {
            onRead.accept(entries);
          }
        };
    for (EntryRecord record : records) {
      List<RowFileIo.Block> addresses = record.listAddresses();
      for (int i = 0; i < addresses.size(); i++) {
        int blockIndex = i;
        remainingCount[0]++;
        state
            .getFiles()
            .readBlock(
                addresses.get(blockIndex),
                rows -> {
                  if (rows == null) {
                    entries.clear();
                  } else {
                    record.setBlock(blockIndex, rows);
                  }
                  countDown.run();
                });
      }
    }
    countDown.run();
  }

  private static List<StagedBlock> removeBlocks(Collection<List<StagedBlock>> blocksByEntry) {
    List<StagedBlock> blocks = new ArrayList<>();
    blocksByEntry.forEach(blocks::addAll);
    blocksByEntry.clear();
    return blocks;
  }

  private static void releaseFiles(List<StagedBlock> blocks) {
    blocks.forEach(block -> block.file().release());
  }
}
