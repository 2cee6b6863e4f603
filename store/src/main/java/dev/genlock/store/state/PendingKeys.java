package dev.genlock.store.state;

import dev.genlock.core.row.RowBlockReader;
import dev.genlock.protocol.transport.EventLoop;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of the (source, key) pairs of served rows that uncommitted entries write. It
 * holds 64-bit hashes in an open-addressing array: a collision only sends a read to the primary
 * needlessly. A switch of the data version writes every key of its source.
 *
 * <p>Until a deadline the set may be hidden: no replica applies its entries before then, so their
 * keys do not count as pending yet, and their stored rows are read.
 */
public final class PendingKeys {
  public static final PendingKeys NONE =
      new PendingKeys(new long[1], new long[1], null, List.of(), null);

  private final long[] slots;

  /** Has the bit of each key's hash set, whatever its source. It has 32 to 64 bits for each row. */
  private final long[] keyFilter;

  private final @Nullable BitSet switchedTableIds;
  private final List<LogEntry> entries;

  private final @Nullable Hiding hiding;

  private record Hiding(PendingKeys keys, EventLoop clock, long endNanos, boolean holdsReads) {}

  private PendingKeys(
      long[] slots,
      long[] keyFilter,
      @Nullable BitSet switchedTableIds,
      List<LogEntry> entries,
      @Nullable Hiding hiding) {
    this.hiding = hiding;
    this.switchedTableIds = switchedTableIds;
    this.entries = entries;
    this.slots = slots;
    this.keyFilter = keyFilter;
  }

  public static PendingKeys collect(List<LogEntry> entries) {
    int rowCount = 0;
    BitSet switchedTableIds = null;
    for (LogEntry entry : entries) {
      for (RowBlockReader rows = entry.readSourceRows(); rows.next(); ) {
        rowCount += TableIds.isServed(rows.getTableId()) ? 1 : 0;
      }
      for (int i = 0; i < entry.getCommandCount(); i++) {
        TableCommand command = entry.getCommand(i);
        if (command.kind() == TableCommand.Kind.SWITCH_VERSION) {
          switchedTableIds = switchedTableIds == null ? new BitSet() : switchedTableIds;
          switchedTableIds.set(command.tableId());
        }
      }
    }
    if (rowCount == 0 && switchedTableIds == null) {
      return NONE;
    }
    long[] slots = new long[Integer.highestOneBit(rowCount | 1) * 4];
    long[] keyFilter = new long[slots.length / 4];
    Arrays.fill(keyFilter, switchedTableIds == null ? 0 : -1);
    for (LogEntry entry : entries) {
      for (RowBlockReader rows = entry.readSourceRows(); rows.next(); ) {
        if (TableIds.isServed(rows.getTableId())) {
          long keyHash = rows.computeEntityKeyHash();
          keyFilter[getFilterIndex(keyFilter, keyHash)] |= 1L << keyHash;
          long element = combine(rows.getTableId(), keyHash);
          slots[findSlot(slots, element)] = element;
        }
      }
    }
    return new PendingKeys(slots, keyFilter, switchedTableIds, List.copyOf(entries), null);
  }

  /**
   * Returns these keys, hidden before {@code endNanos} on the lease clock of {@code clock}.
   *
   * @param holdsReads see {@link #holdsReads}
   */
  public PendingKeys hideUntil(EventLoop clock, long endNanos, boolean holdsReads) {
    return this == NONE
        ? NONE
        : new PendingKeys(
            slots,
            keyFilter,
            switchedTableIds,
            List.of(),
            new Hiding(this, clock, endNanos, holdsReads));
  }

  public PendingKeys withoutHiding() {
    return hiding == null ? this : hiding.keys;
  }

  /** Returns whether a read of a pending row ends sooner here than it would at the primary. */
  public boolean holdsReads() {
    return hiding != null && hiding.holdsReads;
  }

  /** Returns the entries whose rows no reader of this set reads; none if it is hidden. */
  public List<LogEntry> getEntries() {
    return entries;
  }

  /**
   * Returns false only if {@link #contains} is false for the key in every source, and like it may
   * read the clock.
   */
  public boolean mayContain(long keyHash) {
    return (keyFilter[getFilterIndex(keyFilter, keyHash)] & 1L << keyHash) != 0 && !isHidden();
  }

  private static int getFilterIndex(long[] keyFilter, long keyHash) {
    return ((int) keyHash >>> 6) & (keyFilter.length - 1);
  }

  /** Must be called after the read has arrived, because it may read the clock. */
  public boolean contains(int sourceId, long keyHash) {
    return this != NONE
        && (hasElement(combine(sourceId, keyHash))
            || (switchedTableIds != null && switchedTableIds.get(sourceId)))
        && !isHidden();
  }

  boolean isHidden() {
    return hiding != null && hiding.clock.getLeaseNanoTime() - hiding.endNanos < 0;
  }

  /** {@code element} is a result of {@link #combine}. */
  boolean hasElement(long element) {
    return slots[findSlot(slots, element)] != 0;
  }

  static long combine(int sourceId, long keyHash) {
    return (keyHash + sourceId * 0x9E3779B97F4A7C15L) | Long.MIN_VALUE;
  }

  private static int findSlot(long[] slots, long element) {
    int mask = slots.length - 1;
    int index = (int) element & mask;
    while (slots[index] != 0 && slots[index] != element) {
      index = (index + 1) & mask;
    }
    return index;
  }
}
