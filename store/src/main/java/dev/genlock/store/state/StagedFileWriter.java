package dev.genlock.store.state;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.file.RowFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Appends the staged rows of a voter's log entries to one row file per staged data version. That
 * file is the table's {@link TableCopy} and later its archive, so a loaded row is written once.
 *
 * <p>A file costs a sync of its own, so the few rows of a stream or of a small source stay in the
 * log.
 */
public final class StagedFileWriter {
  private static final int BLOCK_BYTES_PER_MIN_RUN_BYTE = 64;

  private final ShardState state;
  private final Map<Integer, RowFile> openFilesBySourceId = new TreeMap<>();

  /** Consecutive rows of one staged table, up to the size of a block. */
  private record Run(int sourceId, int offset, int length, int rowCount) {}

  public StagedFileWriter(ShardState state) {
    this.state = state;
  }

  /**
   * Begins to write the blocks of the log's next entry. The caller gets a reference to the file of
   * each, and must commit those files.
   */
  public List<StagedBlock> writeBlocks(LogEntry entry) {
    BitSet streamedSourceIds = new BitSet(0);
    List<StagedBlock> blocks = new ArrayList<>(0);
    for (Run run : listRuns(entry, streamedSourceIds)) {
      if (run.length >= state.getFiles().getBlockBytes() / BLOCK_BYTES_PER_MIN_RUN_BYTE
          || (openFilesBySourceId.containsKey(run.sourceId)
              && !streamedSourceIds.get(run.sourceId))) {
        RowFile file =
            openFilesBySourceId.computeIfAbsent(run.sourceId, _ -> state.getFiles().createFile());
        blocks.add(
            new StagedBlock(
                run.offset,
                file.retain(),
                file.appendBlock(entry.getBytes(), run.offset, run.length, run.rowCount),
                run.rowCount,
                false));
      }
    }
    for (int i = 0; i < entry.getCommandCount() && !openFilesBySourceId.isEmpty(); i++) {
      TableCommand command = entry.getCommand(i);
      switch (command.kind()) {
        case STAGE_VERSION, SWITCH_VERSION, DROP_TABLE -> closeFile(command.tableId());
        // A purge keeps the later entries, which must not keep a file with erased rows.
        case COMPLETE_ERASURES -> closeFiles();
        default -> {}
      }
    }
    return blocks;
  }

  /** Makes later rows go to new files. */
  public void closeFiles() {
    List.copyOf(openFilesBySourceId.keySet()).forEach(this::closeFile);
  }

  private void closeFile(int sourceId) {
    RowFile file = openFilesBySourceId.remove(sourceId);
    if (file != null) {
      file.release();
    }
  }

  /** Also adds the sources of the entry's served rows to {@code streamedSourceIds}. */
  private List<Run> listRuns(LogEntry entry, BitSet streamedSourceIds) {
    List<Run> runs = new ArrayList<>(0);
    RowBlockReader row = entry.readSourceRows();
    for (boolean hasRow = row.next(); hasRow; ) {
      int tableId = row.getTableId();
      if (!TableIds.isStaged(tableId)) {
        if (TableIds.isServed(tableId)) {
          streamedSourceIds.set(tableId);
        }
        hasRow = row.next();
        continue;
      }
      int offset = row.getKeyOffset() - RowBlockWriter.ENTRY_HEADER_SIZE;
      int maxLength = state.getFiles().getBlockBytes();
      int length = 0;
      int rowCount = 0;
      for (; hasRow && row.getTableId() == tableId && length < maxLength; hasRow = row.next()) {
        length = row.getEndOffset() - offset;
        rowCount++;
      }
      runs.add(new Run(TableIds.getBaseId(tableId), offset, length, rowCount));
    }
    return runs;
  }
}
