package dev.genlock.store.state;

import dev.genlock.store.file.RowFile;
import org.jspecify.annotations.Nullable;

/**
 * The file that has exactly the rows of one served or staged table, for as long as the table does
 * not change. Checkpoints refer to it instead of scanning the table, and an archive takes it over.
 */
final class TableCopy {
  private @Nullable RowFile file;
  private long changeCount;

  /** Returns null if the table has no intact copy. */
  @Nullable RowFile findFile() {
    return file == null || file.isDamaged() ? null : file;
  }

  long getChangeCount() {
    return changeCount;
  }

  /** Retains {@code newFile}, which has the table's present rows. */
  void setFile(RowFile newFile) {
    invalidate();
    file = newFile.retain();
  }

  /** Must accompany every change of the table, and its drop. */
  void invalidate() {
    changeCount++;
    if (file != null) {
      file.release();
      file = null;
    }
  }
}
