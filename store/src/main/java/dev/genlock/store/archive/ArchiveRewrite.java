package dev.genlock.store.archive;

import dev.genlock.core.row.KeyHash;
import dev.genlock.core.row.LittleEndian;
import dev.genlock.core.row.RowBlockReader;
import dev.genlock.core.row.RowBlockWriter;
import dev.genlock.store.archive.RowArchive.Part;
import dev.genlock.store.file.RowFile;
import dev.genlock.store.table.SourceTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the files of an archive, block by block, into one without its removed rows. If many rows
 * were added, it also omits repeated ones. Rows and removals that arrive meanwhile stay as they
 * are.
 */
final class ArchiveRewrite {
  private static final long STEP_NANOS = 500_000;

  final RowArchive archive;

  private final ArchiveStore store;
  private final List<Part> parts;
  private final int removalSetCount;
  private final long removalCount;
  private final long addedByteCount;
  private final RowFile output;

  /** The hashes of each copied key and row, or null if repeated rows are kept. */
  private final @Nullable SourceTable copiedRows;

  private final byte[] hashes = new byte[2 * Long.BYTES];
  private int partIndex;
  private int blockIndex;
  private boolean isClosed;

  /** {@code archive} must have no adopted rows. */
  ArchiveRewrite(ArchiveStore store, RowArchive archive) {
    this.store = store;
    this.archive = archive;
    copiedRows = archive.mayHaveManyRepeatedRows() ? store.createTable() : null;
    if (copiedRows != null) {
      archive.writeTail();
    }
    archive.closePartsAndRemovals();
    parts = List.copyOf(archive.parts);
    removalSetCount = archive.removals.size();
    removalCount = archive.getRemovalCount();
    addedByteCount = copiedRows == null ? 0 : archive.addedByteCount;
    output = store.files.createFile();
  }

  /** Copies the next block, and schedules the following step. */
  void runStep() {
    if (isClosed) {
      return;
    }
    while (partIndex < parts.size() && blockIndex == parts.get(partIndex).getBlockCount()) {
      partIndex++;
      blockIndex = 0;
    }
    if (archive.isDamaged()) {
      close();
    } else if (partIndex == parts.size()) {
      replaceParts();
      close();
    } else if (!store.files.canWrite()) {
      store.loop.schedule(STEP_NANOS, this::runStep);
    } else {
      RowFile file = parts.get(partIndex).file();
      if (file == null) {
        copyBlock(new byte[0]);
      } else {
        file.readBlock(blockIndex, this::copyBlock);
      }
    }
  }

  /** Ends the rewrite. Unless it is complete, the archive stays as it is. */
  void close() {
    isClosed = true;
    output.release();
    if (copiedRows != null) {
      copiedRows.drop();
    }
    store.endRewrite();
  }

  private void copyBlock(byte @Nullable [] rows) {
    if (rows != null && !isClosed) {
      Part part = parts.get(partIndex);
      RowBlockWriter block = new RowBlockWriter(rows.length);
      for (RowBlockReader row = new RowBlockReader(rows); row.next(); ) {
        if (archive.isPresent(part, row) && isFirstCopy(row)) {
          block.append(part.getGeneration(row), row);
        }
      }
      output.appendBlock(block.toByteArray(), block.getRowCount());
      blockIndex++;
    }
    store.loop.schedule(STEP_NANOS, this::runStep);
  }

  private boolean isFirstCopy(RowBlockReader row) {
    if (copiedRows == null) {
      return true;
    }
    byte[] bytes = row.getBuffer();
    LittleEndian.putLong(hashes, 0, KeyHash.compute(bytes, row.getKeyOffset(), row.getKeyLength()));
    LittleEndian.putLong(
        hashes, Long.BYTES, KeyHash.compute(bytes, row.getRowOffset(), row.getRowLength()));
    long previousCount = copiedRows.getRowCount();
    copiedRows.put(
        KeyHash.compute(hashes, 0, hashes.length), hashes, 0, hashes.length, hashes, 0, 0);
    return copiedRows.getRowCount() > previousCount;
  }

  private void replaceParts() {
    archive.zeroRemovedTailRows();
    archive.parts.subList(0, parts.size()).clear();
    if (output.getBlockCount() > 0) {
      archive.parts.addFirst(new Part(output.retain(), RowArchive.GENERATION_PER_ROW, 0));
    }
    parts.forEach(Part::release);
    List<RemovedRows> purgedSets = archive.removals.subList(0, removalSetCount);
    purgedSets.forEach(RemovedRows::drop);
    purgedSets.clear();
    archive.purgedRemovalCount = removalCount;
    archive.addedByteCount -= addedByteCount;
    archive.rewriteCount++;
  }
}
