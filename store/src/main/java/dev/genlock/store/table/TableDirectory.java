package dev.genlock.store.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * What a {@link LookupBatch} needs of each published table, in one open-addressing array by table
 * id. A lookup then reads one cache line that writes rarely change, instead of a chain of objects.
 * Its size follows the number of tables, because ids are never reused and grow without bound.
 *
 * <p>The owner thread makes every change. A reader loads the array only after it has entered the
 * {@link TableMemory}, and sees the writes that preceded that load. An entry describes one table
 * for as long as its array exists, so a reader never combines one table's seed with another's root.
 * The array ends with the data version of each entry, which only some lookups read.
 */
public final class TableDirectory {
  static final int VERSION_INDEX = 1;
  static final int TEMPLATE_INDEX = 2;
  static final int ROOT_INDEX = 3;

  /** Holds the seed and, in the low half, the complement of the table id; 0 in an empty entry. */
  static final int KEY_INDEX = 0;

  private static final int ENTRY_LENGTH = 4;
  private static final VarHandle FIELDS = MethodHandles.arrayElementVarHandle(long[].class);

  private final Map<Integer, Publication> publicationsByTableId = new HashMap<>();
  private volatile long[] entries = allocateEntries(2);

  /** Includes the entries of removed tables. */
  private int usedEntryCount;

  /** A published table, which tells it of each new root. */
  private final class Publication implements LongConsumer {
    final RowTable table;
    final long version;
    final int dataVersionId;
    int offset = -1;

    Publication(RowTable table, long version, int dataVersionId) {
      this.table = table;
      this.version = version;
      this.dataVersionId = dataVersionId;
    }

    @Override
    public void accept(long root) {
      FIELDS.setRelease(entries, offset + TEMPLATE_INDEX, table.getTemplate());
      FIELDS.setRelease(entries, offset + ROOT_INDEX, root);
    }
  }

  /**
   * Makes {@code table} readable by lookups that need at most {@code version}, unless that is 0. It
   * replaces another table with that id, which may be changed or dropped afterwards.
   *
   * @param dataVersionId must be the same whenever this {@code table} is published
   */
  public void publish(int tableId, RowTable table, long version, int dataVersionId) {
    Publication publication = new Publication(table, version, dataVersionId);
    Publication previous = publicationsByTableId.put(tableId, publication);
    if (previous != null) {
      previous.table.removeRootListener(previous);
    }
    if (previous != null && previous.table == table) {
      publication.offset = previous.offset;
      FIELDS.setRelease(entries, publication.offset + VERSION_INDEX, version);
    } else if (findEntry(entries, tableId) >= 0
        || 2 * ++usedEntryCount > getEntriesEnd(entries) / ENTRY_LENGTH) {
      rebuildEntries();
    } else {
      addEntry(entries, tableId, publication);
    }
    table.addRootListener(publication);
  }

  /** Makes the table unreadable, if it was published. Call it before the table is dropped. */
  public void remove(int tableId) {
    Publication publication = publicationsByTableId.remove(tableId);
    if (publication != null) {
      FIELDS.setRelease(entries, publication.offset + VERSION_INDEX, 0L);
      publication.table.removeRootListener(publication);
      if (4 * publicationsByTableId.size() < usedEntryCount) {
        rebuildEntries();
      }
    }
  }

  /** Returns the version of the table, or 0 if it is not published. Thread-safe. */
  public long getVersion(int tableId) {
    long[] current = entries;
    int offset = findEntry(current, tableId);
    return offset < 0 ? 0 : getField(current, offset + VERSION_INDEX);
  }

  /**
   * Loads the table's probable entry into the CPU cache. No branch depends on it, so the misses of
   * several calls overlap. The result is meaningless, but the caller must use it. Thread-safe.
   */
  public long prefetchEntry(int tableId) {
    long[] current = entries;
    int offset = getHomeOffset(current, tableId);
    return current[offset + KEY_INDEX] + current[offset + ROOT_INDEX];
  }

  long[] getEntries() {
    return entries;
  }

  /** Returns the offset of the table's entry, or else the complement of that of an empty one. */
  static int findEntry(long[] entries, int tableId) {
    int mask = getEntriesEnd(entries) - 1;
    for (int offset = getHomeOffset(entries, tableId); ; offset = (offset + ENTRY_LENGTH) & mask) {
      long key = getField(entries, offset + KEY_INDEX);
      if (key == 0) {
        return ~offset;
      } else if ((int) key == ~tableId) {
        return offset;
      }
    }
  }

  private static int getHomeOffset(long[] entries, int tableId) {
    int shift = Integer.numberOfLeadingZeros(getEntriesEnd(entries) - 1);
    return (tableId * 0x9E3779B9) >>> shift & -ENTRY_LENGTH;
  }

  static long getField(long[] entries, int index) {
    return (long) FIELDS.getAcquire(entries, index);
  }

  /** Returns the index in {@code entries} of the data version of the entry at {@code offset}. */
  static int getDataVersionIndex(long[] entries, int offset) {
    return getEntriesEnd(entries) + offset / ENTRY_LENGTH;
  }

  private static int getEntriesEnd(long[] entries) {
    return Integer.highestOneBit(entries.length);
  }

  /** {@code entryCount} is a power of two. */
  private static long[] allocateEntries(int entryCount) {
    return new long[(ENTRY_LENGTH + 1) * entryCount];
  }

  private void rebuildEntries() {
    usedEntryCount = publicationsByTableId.size();
    long[] rebuilt = allocateEntries(4 * Integer.highestOneBit(usedEntryCount | 1));
    publicationsByTableId.forEach(
        (tableId, publication) -> addEntry(rebuilt, tableId, publication));
    entries = rebuilt;
  }

  private static void addEntry(long[] entries, int tableId, Publication publication) {
    publication.offset = ~findEntry(entries, tableId);
    entries[getDataVersionIndex(entries, publication.offset)] = publication.dataVersionId;
    entries[publication.offset + VERSION_INDEX] = publication.version;
    entries[publication.offset + TEMPLATE_INDEX] = publication.table.getTemplate();
    entries[publication.offset + ROOT_INDEX] = publication.table.getRoot();
    FIELDS.setRelease(
        entries,
        publication.offset + KEY_INDEX,
        (long) publication.table.getSeed() << Integer.SIZE | Integer.toUnsignedLong(~tableId));
  }
}
