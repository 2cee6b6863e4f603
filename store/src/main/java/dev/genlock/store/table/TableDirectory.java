package dev.genlock.store.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * What a {@link LookupBatch} needs of each published table, by table id, in one array. A lookup
 * then reads one cache line that writes rarely change, instead of a chain of objects.
 *
 * <p>The owner thread makes every change. A reader loads an entry only after it has entered the
 * {@link TableMemory}, and sees the writes that preceded that load.
 *
 * <p>An entry gets another table in this order: version 0, the next sequence number, the seed and
 * the root, the version. A reader that finds the same sequence number before and after a version
 * above 0, the seed and the root has therefore read all three of one table.
 */
public final class TableDirectory {
  static final int SEQUENCE_INDEX = 0;
  static final int VERSION_INDEX = 1;
  static final int SEED_INDEX = 2;
  static final int ROOT_INDEX = 3;
  private static final int ENTRY_LENGTH = 4;
  private static final VarHandle FIELDS = MethodHandles.arrayElementVarHandle(long[].class);

  private final Map<Integer, Publication> publicationsByTableId = new HashMap<>();
  private volatile long[] entries = new long[0];

  private record Publication(RowTable table, LongConsumer rootListener) {}

  /**
   * Makes {@code table} readable by lookups that need at most {@code version}, unless that is 0. It
   * replaces another table with that id, which may be changed or dropped afterwards. A lookup
   * during the replacement can find the id unpublished.
   */
  public void publish(int tableId, RowTable table, long version) {
    if (ENTRY_LENGTH * tableId >= entries.length) {
      entries = Arrays.copyOf(entries, ENTRY_LENGTH * (tableId * 3 / 2 + 1));
    }
    Publication previous = publicationsByTableId.get(tableId);
    if (previous == null || previous.table != table) {
      LongConsumer rootListener = root -> setField(tableId, ROOT_INDEX, root);
      publicationsByTableId.put(tableId, new Publication(table, rootListener));
      if (previous != null) {
        previous.table.removeRootListener(previous.rootListener);
      }
      setField(tableId, VERSION_INDEX, 0);
      setField(tableId, SEQUENCE_INDEX, getField(entries, tableId, SEQUENCE_INDEX) + 1);
      setField(tableId, SEED_INDEX, table.getSeed());
      table.addRootListener(rootListener);
    }
    setField(tableId, VERSION_INDEX, version);
  }

  /** Makes the table unreadable, if it was published. Call it before the table is dropped. */
  public void remove(int tableId) {
    Publication publication = publicationsByTableId.remove(tableId);
    if (publication != null) {
      setField(tableId, VERSION_INDEX, 0);
      publication.table.removeRootListener(publication.rootListener);
    }
  }

  /** Returns the version of the table, or 0 if it is not published. Thread-safe. */
  public long getVersion(int tableId) {
    return getField(entries, tableId, VERSION_INDEX);
  }

  long[] getEntries() {
    return entries;
  }

  static long getField(long[] entries, int tableId, int fieldIndex) {
    int index = ENTRY_LENGTH * tableId + fieldIndex;
    return index < entries.length ? (long) FIELDS.getAcquire(entries, index) : 0;
  }

  private void setField(int tableId, int fieldIndex, long value) {
    FIELDS.setRelease(entries, ENTRY_LENGTH * tableId + fieldIndex, value);
  }
}
