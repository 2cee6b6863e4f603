package dev.genlock.store.state;

import dev.genlock.core.image.SourceSet;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.Table;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Copies a shard's tables in chunks while entries keep being applied. The copy is fuzzy: a row may
 * be newer than the header's index. Replaying the log from that index makes it exact, because
 * entries are idempotent, and a table that is dropped during the scan is dropped by the replay too.
 *
 * <p>Each table keeps the id that it had at the header's index, also if a switch renames it. A
 * source table that is archived meanwhile is copied as that archive, to which the replay adds it.
 */
public final class StateScan {
  private static final long MIN_FILE_BLOCK_COUNT = 4;

  private final CheckpointHeader header;
  private final boolean includesArchives;
  private final ArrayDeque<SourceCopy> sourceCopies = new ArrayDeque<>();
  private RowBlockWriter chunk = new RowBlockWriter();

  private static final class SourceCopy {
    final int tableId;
    final VersionScan scan;

    /** Takes the place of {@code scan} for as long as it is valid. */
    @Nullable CopyScan fileScan;

    SourceCopy(VersionScan scan) {
      tableId = scan.getTableId();
      this.scan = scan;
    }
  }

  /**
   * {@code index} and {@code term} identify the last entry applied to {@code state}. A copy for a
   * cache has no archives, and one for a voter reads unchanged tables from their files.
   */
  public StateScan(ShardState state, long index, long term, boolean includesArchives) {
    this.includesArchives = includesArchives;
    for (VersionScan scan : VersionScan.listAll(state)) {
      SourceCopy copy = new SourceCopy(scan);
      Table rows = TableIds.isArchive(copy.tableId) ? null : state.findRows(copy.tableId);
      // A small table is scanned sooner than its file is opened.
      if (includesArchives
          && rows != null
          && rows.getByteCount() > MIN_FILE_BLOCK_COUNT * state.getFiles().getBlockBytes()) {
        copy.fileScan = state.getCopy(copy.tableId).beginScan(rows);
      }
      sourceCopies.add(copy);
    }
    header = state.createHeader(index, term);
  }

  /** Omits the rows of the other sources. */
  public void retainSources(SourceSet sources) {
    sourceCopies.removeIf(copy -> !sources.contains(TableIds.getBaseId(copy.tableId)));
  }

  public CheckpointHeader getHeader() {
    return header;
  }

  public boolean isFinished() {
    return sourceCopies.isEmpty();
  }

  /** Returns the next row block, which is empty while a file waits for the disk. */
  public byte[] readChunk(int maxBytes) {
    while (!sourceCopies.isEmpty() && chunk.size() < maxBytes) {
      SourceCopy copy = sourceCopies.getFirst();
      int currentTableId = copy.scan.getTableId();
      if (TableIds.isArchive(currentTableId) && !includesArchives) {
        sourceCopies.removeFirst();
        continue;
      }
      int tableId = TableIds.isArchive(currentTableId) ? currentTableId : copy.tableId;
      if (copy.fileScan != null
          && (TableIds.isArchive(currentTableId) || !copy.fileScan.isValid())) {
        copy.fileScan = null;
      }
      CopyScan fileScan = copy.fileScan;
      int remainingBytes = maxBytes - chunk.size();
      if (!(fileScan == null
          ? copy.scan.readPage(remainingBytes, tableId, chunk)
          : fileScan.readPage(remainingBytes, tableId, chunk))) {
        // The rows so far wait too: the receiver makes a file of each table that ends a chunk.
        return new byte[0];
      }
      if (fileScan == null ? copy.scan.isFinished() : fileScan.isFinished()) {
        sourceCopies.removeFirst();
      }
    }

    byte[] rows = chunk.toByteArray();
    // A transfer must not keep the buffer of a large record.
    if (rows.length > 2 * maxBytes) {
      chunk = new RowBlockWriter();
    }
    chunk.clear();
    return rows;
  }
}
