package dev.genlock.store.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * What a {@link LookupBatch} needs of each published table, by table id, in one array. A lookup
 * then reads one cache line that writes rarely change, instead of a chain of objects.
 *
 * <p>The owner thread makes every change. A reader loads an entry only after it has entered the
 * {@link TableMemory}, and sees the writes that preceded that load.
 */
public final class TableDirectory {
  static final int VERSION_INDEX = 0;
  static final int SEED_INDEX = 1;
  static final int ROOT_INDEX = 2;
  private static final int ENTRY_LENGTH = 3;
  private static final VarHandle FIELDS = MethodHandles.arrayElementVarHandle(long[].class);

  private volatile long[] entries = new long[0];

  /**
   * Makes {@code table} readable by lookups that need at most {@code version}, unless that is 0.
   */
  public void publish(int tableId, RowTable table, long version) {
    if (ENTRY_LENGTH * tableId >= entries.length) {
      entries = Arrays.copyOf(entries, ENTRY_LENGTH * (tableId * 3 / 2 + 1));
    }
    setField(tableId, SEED_INDEX, table.getSeed());
    table.setRootListener(root -> setField(tableId, ROOT_INDEX, root));
    setField(tableId, VERSION_INDEX, version);
  }

  /** Makes the table unreadable, if it was published. Call it before the table is dropped. */
  public void remove(int tableId) {
    if (ENTRY_LENGTH * tableId < entries.length) {
      setField(tableId, VERSION_INDEX, 0);
    }
  }

  /** Returns the version of the table, or 0 if it is not published. Thread-safe. */
  public long getVersion(int tableId) {
    return getField(tableId, VERSION_INDEX);
  }

  long getField(int tableId, int fieldIndex) {
    long[] fields = entries;
    int index = ENTRY_LENGTH * tableId + fieldIndex;
    return index < fields.length ? (long) FIELDS.getAcquire(fields, index) : 0;
  }

  private void setField(int tableId, int fieldIndex, long value) {
    FIELDS.setRelease(entries, ENTRY_LENGTH * tableId + fieldIndex, value);
  }
}
