package dev.genlock.store.archive;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.store.archive.RowArchive.Part;
import dev.genlock.store.file.RowFile;

/**
 * Replaces the files of a damaged archive by a scan of another replica's. That replica must have
 * applied every entry that this one had applied when the repair began.
 *
 * <p>The old blocks become empty and the copy is appended, so running scans miss no row. Removals
 * that arrive meanwhile concern the copy too.
 */
public final class ArchiveRepair {
  private final RowArchive archive;
  private final RowFile copy;
  private final int generation;
  private final int partCount;

  ArchiveRepair(RowArchive archive, RowFile copy, int generation) {
    this.archive = archive;
    this.copy = copy;
    this.generation = generation;
    partCount = archive.parts.size();
  }

  /** Returns false once the archive has been dropped. */
  public boolean isNeeded() {
    return !archive.isDropped();
  }

  /** Adds a page of the scan, whose table ids are not 0. */
  public void addRows(byte[] rows) {
    int rowCount = 0;
    for (RowBlockReader row = new RowBlockReader(rows); row.next(); ) {
      rowCount++;
    }
    if (rowCount > 0) {
      copy.appendBlock(rows, rowCount);
    }
  }

  /** Requires {@link #isNeeded}, and that the scan is complete. Call {@link #close} afterwards. */
  public void replaceFiles() {
    archive.cancelRewrite();
    for (int index = 0; index < partCount; index++) {
      Part part = archive.parts.get(index);
      archive.parts.set(index, new Part(null, part.generation(), part.getBlockCount()));
      part.release();
    }
    if (copy.getBlockCount() > 0) {
      archive.adoptFile(copy, generation);
    }
  }

  public void close() {
    copy.release();
  }
}
