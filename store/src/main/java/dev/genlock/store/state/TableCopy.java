package dev.genlock.store.state;

import dev.genlock.store.file.RowFile;
import dev.genlock.store.table.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files that have exactly the rows of one served or staged table. Checkpoints refer to them
 * instead of scanning the table, and an archive takes them over.
 *
 * <p>They are exact while every row of the table has come from them, and none has replaced or
 * removed another. The table then has as many rows as they do.
 */
final class TableCopy {
  private final List<RowFile.Prefix> parts = new ArrayList<>(0);
  private boolean hasAllRows = true;
  private long changeCount;

  /** Returns null unless intact files have exactly the rows of {@code table}. */
  @Nullable List<RowFile.Prefix> findParts(@Nullable Table table) {
    if (!parts.isEmpty()
        && (parts.stream().anyMatch(part -> part.file().isDamaged() || part.file().hasUnusedRows())
            || table == null
            || table.getRowCount() != parts.stream().mapToLong(RowFile.Prefix::rowCount).sum())) {
      invalidate();
    }
    return parts.isEmpty() ? null : parts;
  }

  /** Returns null if {@link #findParts} does. */
  @Nullable CopyScan beginScan(@Nullable Table table) {
    return findParts(table) == null ? null : new CopyScan(this, parts);
  }

  long getChangeCount() {
    return changeCount;
  }

  /** Retains {@code file}, which has the table's present rows. */
  void setFile(RowFile file) {
    reset();
    addFile(file);
  }

  /** Records that the table has taken all rows of {@code file}. */
  void addFile(RowFile file) {
    changeCount++;
    if (hasAllRows) {
      parts.add(file.retain().getPrefix());
    }
  }

  /** Records that the table has taken the rows of {@code block}. */
  void addBlock(StagedBlock block) {
    changeCount++;
    int blockIndex = block.address().index();
    if (blockIndex == 0 && hasAllRows) {
      parts.add(new RowFile.Prefix(block.file().retain(), 0, 0));
    }
    RowFile.Prefix last = parts.isEmpty() ? null : parts.getLast();
    if (last == null || !last.file().equals(block.file()) || last.blockCount() != blockIndex) {
      invalidate();
      return;
    }
    parts.set(
        parts.size() - 1,
        new RowFile.Prefix(last.file(), blockIndex + 1, last.rowCount() + block.rowCount()));
  }

  /** Must accompany every other change of the table. */
  void invalidate() {
    reset();
    hasAllRows = false;
  }

  /** Makes this the copy of an empty table. */
  void reset() {
    changeCount++;
    hasAllRows = true;
    while (!parts.isEmpty()) {
      parts.removeLast().file().release();
    }
  }
}
