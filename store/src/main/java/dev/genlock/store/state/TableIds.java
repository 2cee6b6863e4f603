package dev.genlock.store.state;

/**
 * The table ids of row blocks in log entries and checkpoints. A generation's plain id names its
 * served rows. Two high bits name the other tables.
 */
public final class TableIds {
  private static final int STAGED_BIT = 1 << 30;
  private static final int ARCHIVE_BIT = 1 << 29;

  private TableIds() {}

  /** Names the rows of a source generation in the staged data version. */
  public static int toStaged(int generationId) {
    return generationId | STAGED_BIT;
  }

  /** Names the archive of the data version whose table id is {@code versionId}. */
  public static int toArchive(int versionId) {
    return versionId | ARCHIVE_BIT;
  }

  /** Like {@link #toArchive}, for a record that holds the header of the rows to remove. */
  public static int toArchiveRemoval(int versionId) {
    return versionId | ARCHIVE_BIT | STAGED_BIT;
  }

  /** Returns the id of the generation or, for an archive, of the data version. */
  public static int getBaseId(int tableId) {
    return tableId & ~(STAGED_BIT | ARCHIVE_BIT);
  }

  public static boolean isStaged(int tableId) {
    return (tableId & (STAGED_BIT | ARCHIVE_BIT)) == STAGED_BIT;
  }

  public static boolean isServed(int tableId) {
    return (tableId & (STAGED_BIT | ARCHIVE_BIT)) == 0;
  }

  /** Is true for removals too. */
  public static boolean isArchive(int tableId) {
    return (tableId & ARCHIVE_BIT) != 0;
  }

  public static boolean isArchiveRemoval(int tableId) {
    return isArchive(tableId) && (tableId & STAGED_BIT) != 0;
  }
}
