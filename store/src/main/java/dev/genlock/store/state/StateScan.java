package dev.genlock.store.state;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.table.RowTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Copies a shard's tables in chunks while entries keep being applied. The copy is fuzzy: a row may
 * be newer than the header's index. Replaying the log from that index makes it exact, because
 * entries are idempotent, and a table that is dropped during the scan is dropped by the replay too.
 */
public final class StateScan {
  private final ShardState state;
  private final CheckpointHeader header;
  private final ArrayDeque<ShardTable> tables = new ArrayDeque<>();
  private final RowBlockWriter chunk = new RowBlockWriter();
  private long cursor;

  /** {@code index} and {@code term} identify the last entry applied to {@code state}. */
  public StateScan(ShardState state, long index, long term, boolean includeSources) {
    this.state = state;
    List<CheckpointHeader.Source> sources = new ArrayList<>();
    List<CheckpointHeader.View> views = new ArrayList<>();
    if (includeSources) {
      for (ShardTable.Source source : state.getSources()) {
        tables.add(source);
        sources.add(
            new CheckpointHeader.Source(
                source.getId(), source.newestEventTimeMicros, List.copyOf(source.activity)));
      }
    }
    for (ShardTable.View view : state.getViews()) {
      tables.add(view);
      views.add(
          new CheckpointHeader.View(
              view.getId(), view.getSourceId(), view.backfillEpoch, view.completedEpoch));
    }
    header = new CheckpointHeader(CheckpointHeader.FORMAT_VERSION, index, term, sources, views);
  }

  public CheckpointHeader getHeader() {
    return header;
  }

  public boolean isFinished() {
    return tables.isEmpty();
  }

  /** Returns the next row block, which may be empty. */
  public byte[] readChunk(int maxBytes) {
    chunk.clear();
    while (!tables.isEmpty() && chunk.size() < maxBytes) {
      ShardTable table = tables.getFirst();
      cursor =
          state.findTable(table.getId()) == table
              ? table.getRows().scan(cursor, maxBytes - chunk.size(), table.getId(), chunk)
              : RowTable.SCAN_END;
      if (cursor == RowTable.SCAN_END) {
        tables.removeFirst();
        cursor = 0;
      }
    }
    return chunk.toByteArray();
  }
}
