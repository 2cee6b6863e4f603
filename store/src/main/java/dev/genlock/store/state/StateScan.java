package dev.genlock.store.state;

import dev.genlock.core.image.SourceSet;
import dev.genlock.core.row.RowBlockWriter;
import java.util.ArrayDeque;

/**
 * Copies a shard's tables in chunks while entries keep being applied. The copy is fuzzy: a row may
 * be newer than the header's index. Replaying the log from that index makes it exact, because
 * entries are idempotent, and a table that is dropped during the scan is dropped by the replay too.
 *
 * <p>Each table keeps the id that it had at the header's index, also if a switch renames it. A
 * source table that is archived meanwhile is copied as that archive, to which the replay adds it.
 */
public final class StateScan {
  private final CheckpointHeader header;
  private final boolean includesArchives;
  private final ArrayDeque<SourceCopy> sourceCopies = new ArrayDeque<>();
  private final RowBlockWriter chunk = new RowBlockWriter();

  private record SourceCopy(int tableId, VersionScan scan) {}

  /**
   * {@code index} and {@code term} identify the last entry applied to {@code state}. A copy for a
   * cache has no archives.
   */
  public StateScan(ShardState state, long index, long term, boolean includesArchives) {
    this.includesArchives = includesArchives;
    for (VersionScan scan : VersionScan.listAll(state)) {
      sourceCopies.add(new SourceCopy(scan.getTableId(), scan));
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

  /** Returns the next row block. It is short or empty while an archive waits for the disk. */
  public byte[] readChunk(int maxBytes) {
    chunk.clear();
    while (!sourceCopies.isEmpty() && chunk.size() < maxBytes) {
      SourceCopy copy = sourceCopies.getFirst();
      int currentTableId = copy.scan.getTableId();
      if (TableIds.isArchive(currentTableId) && !includesArchives) {
        sourceCopies.removeFirst();
        continue;
      }
      int tableId = TableIds.isArchive(currentTableId) ? currentTableId : copy.tableId;
      if (!copy.scan.readPage(maxBytes - chunk.size(), tableId, chunk)) {
        return chunk.toByteArray();
      }
      if (copy.scan.isFinished()) {
        sourceCopies.removeFirst();
      }
    }

    return chunk.toByteArray();
  }
}
