package dev.genlock.store.state;

import dev.genlock.core.row.RowBlockReader;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of the (source, key) pairs of served rows that uncommitted entries write. It
 * holds 64-bit hashes in an open-addressing array: a collision only sends a read to the primary
 * needlessly. A switch of the data version writes every key of its source.
 */
public final class PendingKeys {
  public static final PendingKeys NONE = new PendingKeys(new long[1], null, List.of());

  private final long[] slots;
  private final @Nullable BitSet switchedTableIds;
  private final List<LogEntry> entries;

  private PendingKeys(long[] slots, @Nullable BitSet switchedTableIds, List<LogEntry> entries) {
    this.switchedTableIds = switchedTableIds;
    this.entries = entries;
    this.slots = slots;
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
    for (LogEntry entry : entries) {
      for (RowBlockReader rows = entry.readSourceRows(); rows.next(); ) {
        if (TableIds.isServed(rows.getTableId())) {
          long element = combine(rows.getTableId(), rows.computeKeyHash());
          slots[findSlot(slots, element)] = element;
        }
      }
    }
    return new PendingKeys(slots, switchedTableIds, List.copyOf(entries));
  }

  /** Returns the entries whose keys this set holds. */
  public List<LogEntry> getEntries() {
    return entries;
  }

  public boolean contains(int sourceId, long keyHash) {
    return this != NONE
        && (slots[findSlot(slots, combine(sourceId, keyHash))] != 0
            || (switchedTableIds != null && switchedTableIds.get(sourceId)));
  }

  private static long combine(int sourceId, long keyHash) {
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
