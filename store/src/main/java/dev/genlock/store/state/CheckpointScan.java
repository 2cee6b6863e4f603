package dev.genlock.store.state;

import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.archive.RowArchive;
import dev.genlock.store.file.RowFile;
import dev.genlock.store.table.Table;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Produces a shard's checkpoint in steps, as fuzzy as a {@link StateScan}. It refers to the files
 * of archives and unchanged tables, writes a file for each other large table, and holds only the
 * rows of small tables and of the archives' tails itself.
 */
public final class CheckpointScan {
  /** The result of a step that waits for the disk. */
  public static final int WAITING = -1;

  private final ShardState state;
  private final CheckpointContent content;
  private final ArrayDeque<Version> versions = new ArrayDeque<>();
  private final RowBlockWriter block = new RowBlockWriter();

  private static final class Version {
    final VersionScan scan;

    /** The id at the checkpoint's index. */
    final int tableId;

    /** Null unless the version was archived at the checkpoint's index. */
    final RowArchive.@Nullable SavePoint savePoint;

    boolean hasBegun;
    long changeCount;
    @Nullable RowFile file;

    Version(ShardState state, VersionScan scan) {
      this.scan = scan;
      tableId = scan.getTableId();
      RowArchive archive = state.findArchive(scan.getVersionId());
      savePoint = archive == null ? null : archive.createSavePoint();
    }
  }

  /** Begins at the last entry that {@code state} has applied, and fills {@code content}. */
  public CheckpointScan(ShardState state, CheckpointContent content) {
    this.state = state;
    this.content = content;
    VersionScan.listAll(state).forEach(scan -> versions.add(new Version(state, scan)));
  }

  public boolean isFinished() {
    return versions.isEmpty();
  }

  /** Copies about {@code maxBytes} of rows, and returns their size or {@link #WAITING}. */
  public int runStep(int maxBytes) {
    int byteCount = 0;
    while (!versions.isEmpty() && byteCount < maxBytes) {
      Version version = versions.getFirst();
      int currentId = version.scan.getTableId();
      int addedBytes =
          TableIds.isArchive(currentId)
              ? saveArchive(version, currentId)
              : saveTable(version, currentId, maxBytes);
      if (addedBytes == WAITING) {
        return byteCount > 0 ? byteCount : WAITING;
      }
      byteCount += addedBytes;
    }
    return byteCount;
  }

  private int saveArchive(Version version, int tableId) {
    RowArchive archive = state.findArchive(version.scan.getVersionId());
    int previousSize = content.rows.size();
    List<RowFile> files =
        archive == null ? List.of() : archive.trySave(version.savePoint, tableId, content.rows);
    if (files == null) {
      return WAITING;
    }
    files.forEach(file -> content.addFile(tableId, file.getPrefix()));
    versions.removeFirst();
    return content.rows.size() - previousSize;
  }

  private int saveTable(Version version, int currentId, int maxBytes) {
    TableCopy copy = state.getCopy(currentId);
    if (!version.hasBegun) {
      Table rows = state.findRows(currentId);
      List<RowFile.Prefix> parts = copy.findParts(rows);
      if (parts != null) {
        parts.forEach(part -> content.addFile(version.tableId, part));
        versions.removeFirst();
        return 0;
      }
      version.hasBegun = true;
      version.changeCount = copy.getChangeCount();
      if (rows != null && rows.getByteCount() >= state.getFiles().getBlockBytes()) {
        version.file = content.createFile(state);
      }
    }
    RowFile file = version.file;
    if (file != null && !state.getFiles().canWrite()) {
      return WAITING;
    }
    block.clear();
    RowBlockWriter output = file == null ? content.rows : block;
    int previousSize = output.size();
    version.scan.readPage(maxBytes, version.tableId, output);
    if (file != null) {
      file.appendBlock(block.toByteArray(), block.getRowCount());
    }
    if (version.scan.isFinished()) {
      versions.removeFirst();
      if (file != null) {
        content.addScannedFile(version.tableId, file);
        if (copy.getChangeCount() == version.changeCount) {
          copy.setFile(file);
        }
      }
    }
    return output.size() - previousSize;
  }
}
