package dev.genlock.store.state;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.archive.RowArchive;
import dev.genlock.store.table.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * A scan of the source rows of one data version in a shard, which follows the version from staged
 * to served to archived. It returns at least once every row that is present throughout.
 */
public final class VersionScan {
  private final ShardState state;
  private final int sourceId;
  private final int versionId;
  private boolean hasReadArchive;
  private long cursor;

  /** {@code sourceId} may be 0 for a version that is archived already. */
  public VersionScan(ShardState state, int sourceId, int versionId) {
    this.state = state;
    this.sourceId = sourceId;
    this.versionId = versionId;
  }

  /** Returns a scan of each served, staged and archived version of every source. */
  public static List<VersionScan> listAll(ShardState state) {
    List<VersionScan> scans = new ArrayList<>();
    for (ShardTable source : state.getSources()) {
      scans.add(new VersionScan(state, source.getId(), source.getVersionId()));
      if (source.getStagedVersionId() != 0) {
        scans.add(new VersionScan(state, source.getId(), source.getStagedVersionId()));
      }
    }
    state.getArchiveIds().forEach(archiveId -> scans.add(new VersionScan(state, 0, archiveId)));
    return scans;
  }

  public int getVersionId() {
    return versionId;
  }

  public boolean isFinished() {
    return cursor == Table.SCAN_END;
  }

  /** Returns the {@link TableIds id} under which log entries hold the version's rows now. */
  public int getTableId() {
    ShardTable source = state.findTable(sourceId);
    if (source != null) {
      if (source.getVersionId() == versionId) {
        return sourceId;
      } else if (source.getStagedVersionId() == versionId) {
        return TableIds.toStaged(sourceId);
      }
    }
    return TableIds.toArchive(versionId);
  }

  /**
   * Adds about {@code maxBytes} of rows to {@code output}, under {@code outputTableId}.
   *
   * @return false if the scan waits for the disk, so that the caller should continue later
   */
  public boolean readPage(int maxBytes, int outputTableId, RowBlockWriter output) {
    int tableId = getTableId();
    if (!TableIds.isArchive(tableId)) {
      Table rows = state.findRows(tableId);
      cursor = rows == null ? Table.SCAN_END : rows.scan(cursor, maxBytes, outputTableId, output);
      return true;
    }
    if (!hasReadArchive) {
      hasReadArchive = true;
      cursor = 0;
    }
    RowArchive archive = state.findArchive(versionId);
    int sizeBefore = output.size();
    cursor =
        archive == null ? Table.SCAN_END : archive.scan(cursor, maxBytes, outputTableId, output);
    return isFinished() || output.size() > sizeBefore;
  }
}
